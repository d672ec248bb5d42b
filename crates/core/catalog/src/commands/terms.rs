//! The start of a primary's term, and the recoveries that earlier releases have logged.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{ClusterId, Epoch, Level, TenantId, mount::Mark, probe};

use crate::{
    Catalog, Change, Doubts, MarkKey,
    history::{RECOVERY, Start},
    signing::Signing,
};

/// A recovery skips this many epochs, so that nodes which saw the lost ones accept the next.
const RECOVERY_LEAP: u32 = 1024;

/// New tags are from 144 to 159.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum TermCommand {
    /// A new primary's first entry. The epoch rises by one, or to `at_least`.
    Promote { nonce: u64, at_least: Epoch } = 0,
    /// Changes nothing. Once it is applied, so is everything proposed before it.
    Barrier(u64) = 11,
    /// History may have been lost, and with it the removal of any object. Forgets every namespace.
    Recover = 17,
    /// How often the masters' membership has been forced. If that has risen, it is a [`TermCommand::Recover`]. A catalog
    /// that has never been told compares it with the count when the proposer started.
    Forced {
        times: u32,
        at_start: u32,
        /// The last time is known to have lost nothing.
        without_loss: bool,
    } = 18,
    /// As [`TermCommand::Forced`], while some masters are absent. With the marks of the nodes' disks within reach.
    ForcedApart { times: u32, at_start: u32, shown: Vec<Mark> } = 144,
    /// Void unless every disk is known to be served by a release that supports that level.
    RaiseLevel { to: Level, skip_dormant: bool } = 145,
    /// Another group shares this cluster's cache. A retired one stays so. Since [`Level::ONE_HISTORY`].
    NoteGroup { id: ClusterId, is_retired: bool } = 146,
    /// A tenant's quota over all groups. Since [`Level::ONE_HISTORY`].
    NoteQuota { tenant: TenantId, bytes: Option<u64> } = 147,
    #[cfg(feature = "next-release")]
    Note(u64) = 158,
    /// The secret that signs marks, unless the log has one already. It comes before a `Promote`.
    Sign(MarkKey) = 159,
}

impl TermCommand {
    pub(crate) const TAGS: &[u8] = &[
        0,
        11,
        17,
        18,
        144,
        145,
        146,
        147,
        #[cfg(feature = "next-release")]
        158,
        159,
    ];
}

impl Catalog {
    pub(crate) fn apply_term(&mut self, command: &TermCommand, previous: u64, changes: &mut Vec<Change>) {
        match *command {
            TermCommand::Promote { nonce, at_least } => {
                self.history.begin(Start {
                    epoch: at_least.max(Epoch(self.epoch().0.saturating_add(1))),
                    position: previous,
                    nonce,
                });
                // The new primary is about to ask what is taken of every disk.
                self.namespaces.iter_mut().flatten().for_each(|namespace| namespace.occupied.share());
                changes.push(Change::Promoted { nonce });
            }
            TermCommand::Recover => self.recover(previous, changes),
            TermCommand::Forced { times, at_start, without_loss } => {
                if self.newly_forced(times, at_start, previous) > without_loss.into() {
                    self.recover(previous, changes);
                }
            }
            TermCommand::ForcedApart { times, at_start, ref shown } => {
                if self.newly_forced(times, at_start, previous) > 0 {
                    let shown = Vec::from_iter(shown.iter().copied().filter(|&mark| self.may_be_genuine(mark, None)));
                    self.recover(previous, changes);
                    self.history.forgive_only(&shown);
                }
            }
            TermCommand::Sign(key) => {
                // It belongs to the epoch that the next command begins, so it must not lengthen the last one.
                self.position = previous;
                self.history.signing.get_or_insert(Signing { key, since: self.last_mount });
            }
            TermCommand::RaiseLevel { to, skip_dormant } => self.raise_level(to, skip_dormant, changes),
            TermCommand::NoteQuota { tenant, bytes } => self.note_quota(tenant, bytes),
            TermCommand::NoteGroup { id, is_retired } => self.note_group(id, is_retired),
            #[cfg(feature = "next-release")]
            TermCommand::Note(note) => self.levels.note = Some(note),
            TermCommand::Barrier(token) => changes.push(Change::Barrier(token)),
        }
    }

    fn newly_forced(&mut self, times: u32, at_start: u32, previous: u64) -> u32 {
        // It belongs to the epoch that the next command begins, so it must not lengthen the last one.
        self.position = previous;
        times.saturating_sub(self.times_forced.replace(times).unwrap_or(at_start))
    }

    fn recover(&mut self, position: u64, changes: &mut Vec<Change>) {
        probe::reached("catalog: forgot every disk after lost history");
        self.doubts = Doubts::default();
        self.history.begin(Start {
            epoch: Epoch(self.epoch().0.saturating_add(RECOVERY_LEAP)),
            position,
            nonce: RECOVERY,
        });
        for number in self.namespaces().map(|(number, _)| number).collect::<Vec<_>>() {
            self.begin_forgetting(number, changes);
        }
    }
}
