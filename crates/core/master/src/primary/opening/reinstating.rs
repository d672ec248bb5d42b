//! Finding out which of a file's copies with no record are of objects that their keys still hold.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Catalog, Command, CopyName, Mounted, Name, NamespaceNumber};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{ExtentGeneration, Generations, mount::HeldCopy};
use kvkeep_space::Occupied;

/// At most 1.1 KB each.
const COPIES_PER_PAGE: usize = 256;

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
        let page = self.unknown[self.asked..].chunks(COPIES_PER_PAGE).next()?;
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

    /// What to log once the missing records have been marked as lacking. Nothing if no copy is of use.
    pub fn commands(&mut self, catalog: &Catalog, home: NamespaceNumber) -> Vec<Command> {
        let &Mounted { id: namespace, mount, .. } = &catalog.namespace(home).mounted;
        let lacking = BTreeMap::from_iter(self.missing.iter().map(|named| (named.copy.generation, named.name)));
        // The disk must not come to have two records of one generation, or two present copies of one object.
        self.found.retain(|&name, copy| {
            let mut here = catalog.copies(name).filter(|&slot| catalog.namespace_of(slot) == home);
            here.all(|slot| lacking.contains_key(&catalog.record(slot).generation))
                && lacking.get(&copy.generation).is_none_or(|&other| other == name)
        });
        let wanted = Occupied::of(self.found.values().flat_map(|copy| copy.extents.iter().copied()));
        let is_in_the_way = |&&named: &&CopyName| {
            catalog.find_copy(home, named).is_some_and(|slot| catalog.extents(slot).any(|it| wanted.overlaps(it)))
        };
        let yields =
            self.missing.iter().filter(is_in_the_way).map(|&copy| Command::YieldRoom { namespace, mount, copy });
        yields
            .chain(self.found.values().map(|copy| Command::Reinstate { namespace, mount, copy: copy.clone() }))
            .collect()
    }
}
