//! Which disks share a process and a link, and whose word about them counts.

use std::collections::BTreeMap;

use kvkeep_catalog::{Catalog, Mounted, NamespaceNumber};
use kvkeep_protocol::{Address, TenantId};

/// The disks that are not dormant, by their lender and address. It may be a second behind the catalog.
#[derive(Default)]
pub(crate) struct Nodes {
    pub pools: BTreeMap<Option<TenantId>, BTreeMap<Address, Vec<NamespaceNumber>>>,
}

impl Nodes {
    pub fn of(catalog: &Catalog) -> Self {
        let mut nodes = Self::default();
        for (number, Mounted { owner, disk, .. }) in catalog
            .namespaces()
            .map(|(number, it)| (number, &it.mounted))
            .filter(|(_, it)| !it.is_dormant() && !it.is_witness_only())
        {
            nodes.pools.entry(*owner).or_default().entry(disk.address.clone()).or_default().push(number);
        }
        nodes
    }

    /// This disk and the others of its node, perhaps with repeats.
    pub fn beside<'a>(&'a self, catalog: &'a Catalog, disk: NamespaceNumber) -> impl Iterator<Item = NamespaceNumber> {
        let place = |number| catalog.get_namespace(number).map(|it| (it.mounted.owner, &it.mounted.disk.address));
        let others = place(disk).and_then(|(owner, address)| self.pools.get(&owner)?.get(address));
        others.into_iter().flatten().copied().filter(move |&other| place(other) == place(disk)).chain([disk])
    }

    /// How many nodes and lenders the tenant may use.
    pub fn count_for(&self, tenant: TenantId) -> usize {
        [None, Some(tenant)].iter().filter_map(|owner| self.pools.get(owner)).map(BTreeMap::len).sum()
    }
}

/// Whether these tenants' word may cost others something: there are two of them, or there are no others.
pub(crate) fn tenants_agree(catalog: &Catalog, mut tenants: impl Iterator<Item = TenantId>) -> bool {
    let Some(first) = tenants.next() else { return false };
    tenants.any(|other| other != first) || catalog.tenants().iter().all(|it| it.used == 0 || it.id == first)
}
