//! The keys whose last value has gone, in any way, with no witness of that yet.
//!
//! If the log went back now, that value could return. So the key's next value is withheld until there is a witness.

mod positions;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{KeyDigest, TenantId};

use self::positions::Positions;
use crate::Name;

/// A tenant lists no more keys than are left of this, so none that is stuck leaves the others no room. One alone lists
/// half, which is three seconds of the fleet's evictions in about 12 MB. Past that, its every key counts as listed.
const MAX_EMPTIED: u64 = 1 << 19;

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Unwitnessed {
    tenants: BTreeMap<TenantId, Backlog>,
    /// Sums over the tenants.
    emptied: u64,
    withheld: u64,
}

/// Each number is the position in the log that must be witnessed.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Backlog {
    latest: u64,
    emptied: Positions,
    /// For the keys that `emptied` had no room for.
    unlisted: Option<u64>,
    /// The names of the objects that hold any of them again.
    withheld: BTreeMap<KeyDigest, u64>,
}

impl Backlog {
    fn new() -> Self {
        Self { latest: 0, emptied: Positions::new(), unlisted: None, withheld: BTreeMap::new() }
    }
}

impl Unwitnessed {
    /// The position that would witness them all, if there are any.
    pub fn latest(&self) -> Option<u64> {
        self.tenants.values().map(|backlog| backlog.latest).max()
    }

    /// The position that a new value of this key would wait for.
    pub fn awaited_by(&self, name: Name) -> Option<u64> {
        self.awaited_by_any(name.tenant, &[name.key])
    }

    pub fn awaited_by_any(&self, tenant: TenantId, keys: &[KeyDigest]) -> Option<u64> {
        let backlog = self.tenants.get(&tenant)?;
        backlog.emptied.latest_of(keys).max(backlog.unlisted)
    }

    /// Reads ahead for each name that it is given. Most should have the tenant of the one before.
    pub fn prefetcher(&self) -> impl FnMut(Name) {
        let mut last = None;
        move |name| {
            let backlog = match last {
                Some((same, backlog)) if same == name.tenant => backlog,
                _ => last.insert((name.tenant, self.tenants.get(&name.tenant))).1,
            };
            backlog.into_iter().for_each(|backlog: &Backlog| backlog.emptied.prefetch(name.key));
        }
    }

    pub fn withholds(&self, name: Name) -> bool {
        self.tenants.get(&name.tenant).is_some_and(|backlog| backlog.withheld.contains_key(&name.key))
    }

    pub(crate) fn withholds_none(&self) -> bool {
        self.withheld == 0
    }

    pub(crate) fn emptied(&mut self, tenant: TenantId, mut keys: &[KeyDigest], position: u64, hash_seed: u64) {
        if keys.is_empty() {
            return;
        }
        let backlog = self.tenants.entry(tenant).or_insert_with(Backlog::new);
        backlog.latest = position;
        while !keys.is_empty() {
            // A new key counts in both terms.
            let room = MAX_EMPTIED.saturating_sub(self.emptied + backlog.emptied.len() as u64).div_ceil(2) as usize;
            let Some(fitting @ [_, ..]) = keys.split_off(..room.min(keys.len())) else {
                return backlog.unlisted = Some(position);
            };
            self.emptied += backlog.emptied.set(fitting, position, hash_seed) as u64;
        }
    }

    pub(crate) fn saved(&mut self, name: Name, keys: &[KeyDigest]) {
        if let Some(position) = self.awaited_by_any(name.tenant, keys) {
            let backlog = self.tenants.get_mut(&name.tenant).expect("it awaits a position");
            self.withheld += u64::from(backlog.withheld.insert(name.key, position).is_none());
        }
    }

    /// Lists the keys that `other` lists for the tenant, as if they had been emptied at this position. Only old logs do this.
    pub(crate) fn copy_from(&mut self, other: &Self, tenant: TenantId, position: u64, hash_seed: u64) {
        let Some(theirs) = other.tenants.get(&tenant) else { return };
        theirs.emptied.in_order().keys().for_each(|&key| self.emptied(tenant, &[key], position, hash_seed));
        let ours = self.tenants.entry(tenant).or_insert_with(Backlog::new);
        ours.latest = position;
        ours.unlisted = theirs.unlisted.map(|_| position).or(ours.unlisted);
        theirs.withheld.keys().for_each(|&key| self.saved(Name { tenant, key }, &[key]));
    }

    pub(crate) fn witnessed(&mut self, position: u64) {
        Vec::from_iter(self.tenants.keys().copied()).into_iter().for_each(|it| self.witnessed_for(it, position));
    }

    pub(crate) fn witnessed_for(&mut self, tenant: TenantId, position: u64) {
        let Some(backlog) = self.tenants.get_mut(&tenant) else { return };
        let before = (backlog.emptied.len(), backlog.withheld.len());
        backlog.emptied.keep_after(position);
        backlog.withheld.retain(|_, awaited| *awaited > position);
        self.emptied = self.emptied.saturating_sub((before.0 - backlog.emptied.len()) as u64);
        self.withheld = self.withheld.saturating_sub((before.1 - backlog.withheld.len()) as u64);
        backlog.unlisted.take_if(|awaited| *awaited <= position);
        if backlog.latest <= position {
            self.tenants.remove(&tenant);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_with_no_witness_leaves_the_others_room() {
        let name = |tenant: u128, key: u64| Name { tenant: tenant.into(), key: u128::from(key).into() };
        let mut unwitnessed = Unwitnessed::default();
        (0..MAX_EMPTIED).for_each(|key| unwitnessed.emptied(0.into(), &[name(0, key).key], 1, 0));
        unwitnessed.emptied(1.into(), &[0.into()], 2, 0);
        let awaited = [name(0, MAX_EMPTIED), name(1, 0), name(1, 1)].map(|name| unwitnessed.awaited_by(name));
        assert_eq!(awaited, [Some(1), Some(2), None]);
    }
}
