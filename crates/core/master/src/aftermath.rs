//! What every master remembers of a recovery as it applies the log, so that whichever leads next can see it through.

use std::collections::BTreeSet;

use kvkeep_catalog::{Catalog, Command, DiskCommand, TermCommand, WitnessCommand};
use kvkeep_protocol::NamespaceId;

#[derive(Default)]
pub(crate) struct Aftermath {
    /// Decided if a doubt or a recovery has been logged since the last promotion.
    needs_note: Option<bool>,
    /// The same, for whether that note is of copied folders.
    is_copied: Option<bool>,
    /// A recovery or an election on copied folders has been logged since the last promotion.
    pub is_fresh: bool,
    /// The disks that were being drained at a recovery. Emptying the cache forgets every disk, and so its drain.
    drains: BTreeSet<NamespaceId>,
}

impl Aftermath {
    /// Call before the command is applied.
    #[inline]
    pub fn observe(&mut self, catalog: &Catalog, command: &Command) {
        match *command {
            Command::Witness(WitnessCommand::Doubt { is_copied }) => {
                self.needs_note = Some(is_copied || self.needs_note(catalog));
                self.is_fresh |= is_copied;
                self.is_copied = Some(is_copied || self.is_copied(catalog));
            }
            Command::Term(TermCommand::Forced { times, .. } | TermCommand::ForcedApart { times, .. })
                if times > catalog.times_forced().unwrap_or(0) =>
            {
                (self.needs_note, self.is_fresh) = (Some(true), true);
                let disks = catalog.namespaces().map(|(_, it)| &it.mounted);
                let draining = disks.filter(|it| it.draining && !it.forgetting && !it.is_witness_only());
                self.drains.extend(draining.map(|it| it.id));
            }
            Command::Witness(WitnessCommand::GiveUp { .. }) => self.is_fresh = false,
            Command::Term(TermCommand::Promote { .. }) => {
                (self.needs_note, self.is_copied, self.is_fresh) = (None, None, false);
                self.drains.retain(|&disk| catalog.kept_disk(disk).is_none_or(|it| !it.draining));
            }
            Command::Disk(DiskCommand::Drain { namespace, .. }) if catalog.kept_disk(namespace).is_some() => {
                self.drains.remove(&namespace);
            }
            _ => {}
        }
    }

    /// Whether the next epoch must [follow a note](Catalog::follows_a_note). Each does, until that roll call has ended.
    pub fn needs_note(&self, catalog: &Catalog) -> bool {
        self.needs_note.unwrap_or_else(|| catalog.follows_a_note() && !catalog.doubts().calls.is_empty())
    }

    fn is_copied(&self, catalog: &Catalog) -> bool {
        self.is_copied.unwrap_or_else(|| catalog.follows_a_note_of_copies() && !catalog.doubts().calls.is_empty())
    }

    /// The note that the next epoch follows, if it follows any.
    pub fn note(&self, catalog: &Catalog) -> TermCommand {
        if self.is_copied(catalog) { TermCommand::NOTE_OF_COPIES } else { TermCommand::NOTE }
    }

    /// For the primary to log, once this disk has mounted.
    pub fn drain_of(&self, namespace: NamespaceId) -> Option<Command> {
        self.drains.contains(&namespace).then_some(Command::Disk(DiskCommand::Drain { namespace, on: true }))
    }
}
