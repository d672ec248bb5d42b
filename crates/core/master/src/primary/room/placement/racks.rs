//! Which nodes stand in which rack, and a prefix's stripe among them.
//!
//! A prefix is of use only up to its first gap, so each rack that it touches is another way to lose it. Its stripe therefore keeps
//! to one rack, and a lost rack costs only its own prefixes. Here the nodes with no label are together one rack.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Catalog, NamespaceNumber};
use kvkeep_protocol::RackId;
use kvkeep_space::{Next, Stripe};

use super::need::{NodeNumber, Prefer};

/// One of several racks that have nodes. It holds only until the namespaces next change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Rack {
    number: u32,
    nodes: u32,
}

#[derive(Default)]
pub(super) struct Racks {
    by_label: BTreeMap<Option<String>, Rack>,
    /// Each one's nodes' disks that are neither dormant nor draining.
    disks: Vec<Vec<NamespaceNumber>>,
    /// In the same order.
    ids: Vec<RackId>,
    /// Whether any two disks that may hold objects differ in their labels, lent ones included.
    pub are_several: bool,
}

impl Racks {
    pub fn of(catalog: &Catalog) -> Self {
        let (mut labels, mut members) = (BTreeSet::new(), BTreeMap::<_, (Vec<_>, BTreeSet<_>)>::new());
        for (number, mounted) in catalog.namespaces().map(|(number, it)| (number, &it.mounted)) {
            if mounted.is_dormant() || mounted.draining {
                continue;
            }
            labels.insert(mounted.rack());
            if mounted.owner.is_none() {
                let (disks, nodes) = members.entry(&mounted.labels.rack).or_default();
                disks.push(number);
                nodes.insert(&mounted.disk.address);
            }
        }
        let mut racks = Self { are_several: labels.len() > 1, ..Self::default() };
        for (number, (label, (disks, nodes))) in (0..).zip(members) {
            racks.by_label.insert(label.clone(), Rack { number, nodes: nodes.len() as u32 });
            racks.disks.push(disks);
            racks.ids.push(RackId::of(label.as_deref()));
        }
        racks
    }

    /// `None` if it has none of the nodes, or all of them.
    pub fn named(&self, label: &Option<String>) -> Option<Rack> {
        self.by_label.get(label).copied().filter(|_| self.disks.len() > 1)
    }

    pub fn disks_in(&self, rack: Rack) -> &[NamespaceNumber] {
        self.disks.get(rack.number as usize).map_or(&[], Vec::as_slice)
    }

    pub fn by_id(&self) -> impl Iterator<Item = (RackId, &[NamespaceNumber])> {
        self.ids.iter().copied().zip(self.disks.iter().map(Vec::as_slice))
    }

    /// None of the lists is empty.
    pub fn disks_by_rack(&self) -> &[Vec<NamespaceNumber>] {
        &self.disks
    }
}

/// A stripe that keeps to the rack of its latest block.
pub(in crate::primary) struct RackStripe {
    stripe: Stripe<NodeNumber>,
    rack: Option<Rack>,
    /// If its rack has that many nodes.
    width: usize,
    /// On fewer the prefix would evict itself, so it does not keep to a smaller rack.
    least_nodes: usize,
}

impl RackStripe {
    /// `earlier` gives the nodes of the stripe's blocks so far, from its last backwards. It lies in the rack of `beside`.
    pub fn new(
        width: usize,
        least_nodes: usize,
        beside: Option<NodeNumber>,
        earlier: impl Iterator<Item = NodeNumber>,
    ) -> Self {
        let width = width.max(least_nodes);
        let rack = beside.and_then(|node| Self::rack_of(node, least_nodes));
        let earlier = earlier.take_while(|node| rack.is_none() || node.rack == rack);
        let stripe = Stripe::new(rack.map_or(width, |rack| width.min(rack.nodes as usize)), earlier);
        Self { stripe, rack, width, least_nodes }
    }

    fn rack_of(node: NodeNumber, least_nodes: usize) -> Option<Rack> {
        node.rack.filter(|rack| rack.nodes as usize >= least_nodes)
    }

    pub fn next(&self) -> Prefer<'_> {
        match (self.stripe.next(), self.rack) {
            (Next::On(node), _) => Prefer::Node(node),
            (Next::Apart(nodes), Some(rack)) => Prefer::InRack(rack, nodes),
            (Next::Apart(nodes), None) => Prefer::Apart(nodes),
        }
    }

    pub fn take_turns(&mut self) {
        self.stripe.take_turns();
    }

    /// Notes where the next block went. If its rack could not take it, the rest follow it.
    pub fn push(&mut self, node: NodeNumber) {
        if Self::rack_of(node, self.least_nodes) != self.rack {
            *self = Self::new(self.width, self.least_nodes, Some(node), std::iter::empty());
        }
        self.stripe.push(node);
    }
}
