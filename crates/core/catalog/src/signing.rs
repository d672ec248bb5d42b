//! Marks are signed with a secret that only the log holds, so that no disk can invent lost history.
//!
//! A mark that the log lacks is believed if its signature is right. History that was lost shares the secret, unless it
//! parted from this log before the secret was made. So any mark is believed until the disks from before then have all
//! mounted again, each with a mark that the log has. A lender's stays believed there, since it can stop only its own tenant.
//! So does that of a disk which the log does not know, since it may have joined in the history that was lost.
//!
//! Disbelieving a mark is always safe, since its disk is refused and then counts as silent, as a dead one does.
//!
//! A signature begins with a digest of who held the witnesses' seats. Only a recovery by 0.5.0 reads that.

use std::hash::Hasher;

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    MountGeneration, NamespaceId, TenantId,
    mount::Mark,
    probe::{self, Guard},
};
use siphasher::sip::SipHasher24;

use crate::{Catalog, Panel};

/// The bits of a signature that hold the digest of the seats. They are zero in a mark from a release that had none.
const SEATS: u64 = u64::MAX << 40;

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

/// Every grant takes a mark, and disks' ids are random, so a multiplication mixes them well enough.
fn digest<'a>(panels: impl IntoIterator<Item = &'a Panel>) -> u64 {
    const ODD: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
    let mix = |sum: u128, part: u128| (sum.rotate_left(64) ^ part).wrapping_mul(ODD);
    let sum = panels.into_iter().fold(0, |sum, panel| {
        panel.disks.iter().fold(mix(sum, panel.size() as u128), |sum, disk| mix(sum, u128::from_be_bytes(disk.0)))
    });
    ((sum >> 64) as u64).max(!SEATS + 1) & SEATS
}

impl Catalog {
    /// Gives a mark the signature that the masters would give it.
    #[inline]
    pub fn sign(&self, mark: Mark) -> Mark {
        let signature = self.history.signing.map_or(0, |signing| {
            let mut hasher = SipHasher24::new_with_key(&signing.key.0);
            let seats = mark.signature & SEATS;
            hasher.write([mark.epoch.0.into(), mark.position, mark.nonce, seats].map(u64::to_le_bytes).as_flattened());
            seats | hasher.finish() & !SEATS
        });
        Mark { signature, ..mark }
    }

    pub(crate) fn digest_of_seats(&self) -> u64 {
        digest(self.doubts.panels())
    }

    /// Whether this disk may have joined in lost history that drew another secret, so that no signature could vouch for it.
    pub fn may_know_another_key(&self, disk: NamespaceId) -> bool {
        self.history.signing.is_some_and(|it| it.since > MountGeneration(0)) && self.namespace_number(disk).is_none()
    }

    /// Whether masters may have made this mark, which a disk of this owner shows.
    pub fn may_be_genuine(&self, mark: Mark, owner: Option<TenantId>) -> bool {
        let Some(Signing { since, .. }) = self.history.signing else { return true };
        let disks = self.namespaces().map(|(_, namespace)| &namespace.mounted);
        let oldest = || disks.filter(|disk| disk.owner.is_none() || disk.owner == owner).map(|disk| disk.mount).min();
        let may_have_another_key = owner.is_some() && since > MountGeneration(0);
        self.sign(mark) == mark
            || may_have_another_key
            || oldest().is_none_or(|mount| mount <= since)
            || probe::broken(Guard::SignedMarks)
    }
}
