//! The epochs so far, kept to tell whether a node has seen history that this log lacks.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Epoch, mount::Mark};

use crate::signing::Signing;

/// A disk that slept through more failovers than this is taken on trust.
const REMEMBERED_EPOCHS: usize = 1024;

/// Stands for the nonce in an epoch that a recovery began.
pub(crate) const RECOVERY: u64 = 0;

/// An epoch and its nonce, with the position of the last command before it. The position of its own first command would
/// not do: the log's own entries may stand where a lost command stood.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Start {
    pub epoch: Epoch,
    pub position: u64,
    pub nonce: u64,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct History {
    /// The oldest first.
    starts: Vec<Start>,
    /// Snapshots store it apart, since those before version 8 lack it.
    #[borsh(skip)]
    pub signing: Option<Signing>,
}

impl History {
    pub fn latest(&self) -> Start {
        self.starts.last().copied().unwrap_or_default()
    }

    pub fn begin(&mut self, start: Start) {
        if self.starts.len() == REMEMBERED_EPOCHS {
            self.starts.remove(0);
        }
        self.starts.push(start);
    }

    /// Nothing that came before a recovery matters, since it forgot every record.
    pub fn contains(&self, mark: Mark) -> bool {
        if self.starts.iter().rev().take_while(|start| start.epoch > mark.epoch).any(|start| start.nonce == RECOVERY) {
            return true;
        }
        match self.starts.binary_search_by_key(&mark.epoch, |start| start.epoch) {
            Ok(at) => {
                self.starts[at].nonce == mark.nonce
                    && self.starts.get(at + 1).is_none_or(|next| mark.position <= next.position)
            }
            Err(at) => at == 0 && self.starts.len() == REMEMBERED_EPOCHS,
        }
    }
}
