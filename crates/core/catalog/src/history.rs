//! The epochs so far, kept to tell whether a node has seen history that this log lacks.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Epoch, mount::Mark};

/// A disk that slept through more failovers than this is taken on trust.
const REMEMBERED_EPOCHS: usize = 1024;

/// Stands for the nonce in an epoch that a recovery began.
pub(crate) const RECOVERY: u64 = 0;

/// Each epoch and its nonce, oldest first, with the position of the last command before it. The position of its own
/// first command would not do: the log's own entries may stand where a lost command stood.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct History(Vec<Mark>);

impl History {
    pub fn latest(&self) -> Mark {
        self.0.last().copied().unwrap_or(Mark { epoch: Epoch(0), position: 0, nonce: 0 })
    }

    pub fn begin(&mut self, start: Mark) {
        if self.0.len() == REMEMBERED_EPOCHS {
            self.0.remove(0);
        }
        self.0.push(start);
    }

    /// Nothing that came before a recovery matters, since it forgot every record.
    pub fn contains(&self, mark: Mark) -> bool {
        if self.0.iter().rev().take_while(|start| start.epoch > mark.epoch).any(|start| start.nonce == RECOVERY) {
            return true;
        }
        match self.0.binary_search_by_key(&mark.epoch, |start| start.epoch) {
            Ok(at) => {
                self.0[at].nonce == mark.nonce && self.0.get(at + 1).is_none_or(|next| mark.position <= next.position)
            }
            Err(at) => at == 0 && self.0.len() == REMEMBERED_EPOCHS,
        }
    }
}
