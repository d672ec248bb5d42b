//! Finding out which of a file's copies with no record are of objects that their keys still hold.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Catalog, Command, CopyName, DiskCommand, Mounted, Name, NamespaceNumber};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    ExtentGeneration, Generations,
    limits::MAX_COPIES,
    mount::{COPIES_PER_DESCRIBE, HeldCopy},
};
use kvkeep_space::Occupied;

/// A merged report that both lacks records and has copies with none.
pub(super) struct Describing {
    /// The ping behind the last page.
    pub ping: u64,
    pub missing: Vec<CopyName>,
    pub unknown: Vec<ExtentGeneration>,
    /// How many of those have been asked about.
    asked: usize,
    awaited: BTreeSet<ExtentGeneration>,
    found: BTreeMap<Name, HeldCopy>,
}

impl Describing {
    pub fn new(missing: Vec<CopyName>, unknown: Vec<ExtentGeneration>) -> Self {
        Self { ping: 0, missing, unknown, asked: 0, awaited: BTreeSet::new(), found: BTreeMap::new() }
    }

    pub fn next_page(&mut self) -> Option<Generations> {
        let page = self.unknown[self.asked..].chunks(COPIES_PER_DESCRIBE).next()?;
        self.asked += page.len();
        self.awaited = page.iter().copied().collect();
        Some(Generations(page.to_vec()))
    }

    /// Generations are asked about in rising order, so of two copies of an object the later is kept.
    pub fn described(
        &mut self,
        catalog: &Catalog,
        namespaces: &Namespaces,
        home: NamespaceNumber,
        copies: Vec<HeldCopy>,
    ) {
        for copy in copies {
            if self.awaited.remove(&copy.generation)
                && namespaces.is_past_grant(copy.generation)
                && catalog.is_worth_reinstating(home, &copy)
            {
                self.found.insert(Name { tenant: copy.tenant, key: copy.identity.key }, copy);
            }
        }
    }

    /// The missing copies that give way, and what to log once they are marked as lacking. Nothing if no copy is of use.
    pub fn commands(&mut self, catalog: &Catalog, home: NamespaceNumber) -> (Vec<CopyName>, Vec<Command>) {
        let &Mounted { id: namespace, mount, .. } = &catalog.namespace(home).mounted;
        let missing = BTreeMap::from_iter(self.missing.iter().map(|named| (named.copy.generation, named.name)));
        self.found.retain(|&name, copy| {
            let (here, elsewhere): (Vec<_>, Vec<_>) =
                catalog.copies(name).partition(|&it| catalog.namespace_of(it) == home);
            // It may be torn, or leave again with its file. So it must not make a good copy surplus, nor come to
            // rival another disk's only one.
            let keeps_several = elsewhere.iter().any(|&slot| catalog.record(slot).copies_asked() > 1);
            let needed = here.first().map_or(usize::from(keeps_several), |&slot| catalog.record(slot).copies_asked());
            let held = || elsewhere.iter().filter(|&&slot| catalog.is_held(slot));
            held().filter(|&&slot| !catalog.record(slot).is_reinstated()).count() < needed
                && held().count() < MAX_COPIES
                // Nor may the disk come to have two present copies of one object, or two records of one generation.
                && here.iter().all(|&slot| missing.contains_key(&catalog.record(slot).generation))
                && missing.get(&copy.generation).is_none_or(|&other| other == name)
        });
        let wanted = Occupied::of(self.found.values().flat_map(|copy| copy.extents.iter().copied()));
        let is_in_the_way = |&named: &CopyName| {
            catalog.find_copy(home, named).is_some_and(|slot| catalog.extents(slot).any(|it| wanted.overlaps(it)))
        };
        let gives_way = |named: &CopyName| self.found.contains_key(&named.name) || is_in_the_way(named);
        let giving_way = Vec::from_iter(self.missing.iter().copied().filter(gives_way));
        let yields = giving_way
            .iter()
            .copied()
            .filter(is_in_the_way)
            .map(|copy| Command::Disk(DiskCommand::YieldRoom { namespace, mount, copy }));
        let puts_back = self
            .found
            .values()
            .map(|copy| Command::Disk(DiskCommand::Reinstate { namespace, mount, copy: copy.clone() }));
        let commands = yields.chain(puts_back).collect();
        (giving_way, commands)
    }
}
