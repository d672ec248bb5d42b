//! Marks are signed with a secret that only the log holds, so that no disk can invent lost history.
//!
//! A mark that the log lacks is believed if its signature is right. History that was lost shares the secret, unless it
//! parted from this log before the secret was made. So any mark is believed until the disks from before then have all
//! mounted again, each with a mark that the log has.
//!
//! Disbelieving a mark is always safe, since its disk is refused and then counts as silent, as a dead one does.

use std::hash::Hasher;

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    MountGeneration, TenantId,
    mount::Mark,
    probe::{self, Guard},
};
use siphasher::sip::SipHasher24;

use crate::Catalog;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct MarkKey(pub [u8; 16]);

impl std::fmt::Debug for MarkKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("MarkKey(..)")
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Signing {
    pub key: MarkKey,
    /// The last mount before the key was logged.
    pub since: MountGeneration,
}

impl Catalog {
    /// Gives a mark the signature that the masters would give it.
    #[inline]
    pub fn sign(&self, mark: Mark) -> Mark {
        let signature = self.history.signing.map_or(0, |signing| {
            let mut hasher = SipHasher24::new_with_key(&signing.key.0);
            hasher.write([mark.epoch.0.into(), mark.position, mark.nonce].map(u64::to_le_bytes).as_flattened());
            hasher.finish()
        });
        Mark { signature, ..mark }
    }

    /// Whether masters may have made this mark, which a disk of this owner shows.
    pub fn may_be_genuine(&self, mark: Mark, owner: Option<TenantId>) -> bool {
        let Some(Signing { since, .. }) = self.history.signing else { return true };
        let disks = self.namespaces().map(|(_, namespace)| &namespace.mounted);
        let oldest = || disks.filter(|disk| disk.owner.is_none() || disk.owner == owner).map(|disk| disk.mount).min();
        self.sign(mark) == mark || oldest().is_none_or(|mount| mount <= since) || probe::broken(Guard::SignedMarks)
    }
}
