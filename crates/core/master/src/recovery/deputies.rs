//! The disks that keep a primary's tenure going when one host or rack is lost with a master and most of the witnesses.
//!
//! While that master runs 0.5.0, it could be [recovered](crate::recovery::recoveries) with those witnesses. So where one host or rack has most seats, the disks that have been mounted
//! longest outside it are deputies. **A recovery that leaves a quorum behind needs every deputy that its log names, and the primary
//! counts only those that every member's log names.** One that still answers the primary then shows that there has been none.

use std::time::Duration;

use kvkeep_catalog::{Catalog, Change, Command, FailureDomain, Mounted, TermCommand, WitnessCommand};
use kvkeep_protocol::{NamespaceId, Time};
use rand::Rng;

use crate::{Effect, Master, ToPeer, recovery::recoveries::may_be_recovered, role::Role};

/// A second lets the first leave during an outage. Each more is one more whose loss would make a recovery cost the cache.
const PER_DOMAIN: usize = 2;
const TELL_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Deputies {
    /// Those that the catalog names. `None` until they are first needed.
    named: Option<Vec<NamespaceId>>,
    /// Those that it has named without a break since an entry which every member knows to be committed.
    pub agreed: Vec<NamespaceId>,
    /// One that was proposed after the last change was applied, and its position once it has one. A member stores how far the
    /// log is committed with each entry, so one that has this will apply that change even if it restarts alone.
    barrier: Option<(u64, Option<u64>)>,
    next_telling: Time,
}

type DomainOf = fn(&Mounted) -> FailureDomain;

/// Each host and rack whose witnesses would be enough for a recovery.
fn crowded_domains(catalog: &Catalog) -> impl Iterator<Item = (DomainOf, FailureDomain<'_>)> {
    let kinds: [DomainOf; 2] = [|it| FailureDomain::Host(&it.disk.host), Mounted::failure_domain];
    catalog.doubts().panels().flat_map(move |panel| kinds.map(|kind| (panel, kind))).filter_map(|(panel, domain_of)| {
        let place = |disk| catalog.kept_disk(disk).map(domain_of);
        let mut domains = panel.disks.iter().filter_map(|&disk| place(disk));
        Some((domain_of, domains.find(|&it| panel.is_heard(|disk| place(disk) == Some(it)))?))
    })
}

fn named_by(catalog: &Catalog) -> Vec<NamespaceId> {
    let mut deputies = Vec::new();
    for (domain_of, crowded) in crowded_domains(catalog).filter(|_| may_be_recovered(catalog)) {
        let disks = catalog.namespaces().map(|(_, it)| &it.mounted);
        let outside = disks.filter(|it| !it.is_dormant() && !it.forgetting && domain_of(it) != crowded);
        let mut by_age = Vec::from_iter(outside.map(|it| (it.mount, it.id)));
        by_age.sort_unstable();
        deputies.extend(by_age.into_iter().take(PER_DOMAIN).map(|(_, disk)| disk));
    }
    deputies.sort_unstable();
    deputies.dedup();
    deputies
}

impl Deputies {
    /// Call on every master, once the command has been applied.
    #[inline]
    pub fn observe(&mut self, catalog: &Catalog, position: u64, command: &Command, changes: &[Change]) {
        let is_of_a_disk = |it: &Change| matches!(it, Change::Mounted(_) | Change::Hidden(_) | Change::Rearranged);
        match *command {
            Command::Object(_) => {}
            Command::Term(TermCommand::Barrier(token)) if self.barrier == Some((token, None)) => {
                self.barrier = Some((token, Some(position)));
            }
            Command::Term(TermCommand::Promote { .. }) => self.barrier = None,
            Command::Witness(WitnessCommand::Seat(_) | WitnessCommand::Retire | WitnessCommand::Upgrade { .. })
            | Command::Term(TermCommand::RaiseLevel { .. }) => {
                self.name_again(catalog);
            }
            _ if changes.iter().any(is_of_a_disk) => self.name_again(catalog),
            _ => {}
        }
    }

    fn name_again(&mut self, catalog: &Catalog) {
        let named = named_by(catalog);
        self.agreed.retain(|disk| named.contains(disk));
        self.barrier.take_if(|_| self.named.as_ref() != Some(&named));
        self.named = Some(named);
    }

    /// It has stored a recovery that this log lacks.
    pub fn dismiss(&mut self, disk: NamespaceId) {
        self.agreed.retain(|&it| it != disk);
        self.barrier.take_if(|_| self.named.iter().flatten().any(|&it| it == disk));
    }
}

impl Master {
    /// The standbys are told, since whichever leads next may never hear from this master again.
    pub(crate) fn agree_on_deputies(&mut self, now: Time) {
        let (Role::Primary(_), deputies) = (&self.role, &mut self.deputies) else { return };
        let named = deputies.named.get_or_insert_with(|| named_by(&self.lookups.read()));
        if deputies.agreed != *named {
            let members = self.consensus.attendance();
            let position = deputies.barrier.and_then(|(_, position)| position);
            if members.answered.is_none() || position.is_some_and(|it| it <= members.stored) {
                (deputies.agreed, deputies.next_telling) = (named.clone(), now);
            } else if deputies.barrier.is_none() {
                let (token, _) = *deputies.barrier.insert((self.out.rng.random(), None));
                self.out.propose(&Command::Term(TermCommand::Barrier(token)));
            }
        }
        if now >= deputies.next_telling && !named.is_empty() {
            deputies.next_telling = now + TELL_EVERY;
            for to in self.consensus.peers() {
                self.out.effects.push(Effect::SendToPeer { to, message: ToPeer::Deputies(deputies.agreed.clone()) });
            }
        }
    }
}
