//! Where the first save that named each [`Lead`](kvkeep_protocol::objects::Lead) went, so that the others can follow it.

use std::time::Duration;

use kvkeep_catalog::{Name, NamespaceNumber};
use kvkeep_protocol::{KeyedHash, KeyedMap, NamespaceId, Time};

use crate::context::Context;

/// An engine's ranks begin their saves in the same step, and give up after 5 s.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// That long at 25,000 prompts a second, in about 20 MB.
const MAX_LEADS: usize = 1 << 17;

pub(in crate::primary) struct Leads(KeyedMap<Name, (NamespaceId, Time)>);

impl Leads {
    pub fn new(hash_seed: u64) -> Self {
        Self(KeyedHash::map(hash_seed))
    }

    pub fn disk_of(&self, cx: &Context, lead: Name) -> Option<NamespaceNumber> {
        cx.catalog.namespace_number(self.0.get(&lead)?.0)
    }

    /// A save that has had to `avoid` the noted disk takes the later ones along.
    pub fn note(&mut self, cx: &Context, lead: Name, disk: NamespaceNumber, avoid: &[NamespaceId]) {
        if !avoid.is_empty() && self.0.get(&lead).is_some_and(|(noted, _)| avoid.contains(noted)) {
            self.0.remove(&lead);
        }
        if self.0.len() < MAX_LEADS {
            self.0.entry(lead).or_insert((cx.catalog.namespace(disk).mounted.id, cx.now + REMEMBERED_FOR));
        }
    }

    pub fn review(&mut self, now: Time) {
        self.0.retain(|_, &mut (_, until)| now < until);
    }
}
