//! Tenants, their quotas and their purges.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    ExtentGeneration, NamespaceId, TenantId,
    key_spaces::{KeySpace, KeySpaceTag},
};

use crate::Catalog;

/// New tags are from 96 to 111.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum TenantCommand {
    SetQuota {
        tenant: TenantId,
        bytes: Option<u64>,
    } = 10,
    /// Records what a known tenant is called, for operators. Its id is the digest of this name.
    NameTenant(String) = 13,
    /// Kills the tenant's copies that were granted below this generation, which no earlier grant has reached.
    Purge {
        tenant: TenantId,
        below: ExtentGeneration,
    } = 15,
    /// What the purges up to this generation killed is gone from the namespace's records and from its disk.
    Erased {
        namespace: NamespaceId,
        below: ExtentGeneration,
    } = 16,
    /// Makes a tenant known, so that a purge can name it.
    Enrol(TenantId) = 24,
    /// The file that is mounted has erased no further than this, whatever another file with its id has.
    ErasedOnly {
        namespace: NamespaceId,
        below: ExtentGeneration,
    } = 34,
    /// Forgets the tenants that are [empty](Catalog::empty_tenants) when it is applied.
    ForgetEmpty = 96,
    /// A `Purge` of one key space's objects. This and the next are since [`Level::ONE_HISTORY`](kvkeep_protocol::Level::ONE_HISTORY).
    PurgeKeySpace {
        tenant: TenantId,
        tag: KeySpaceTag,
        below: ExtentGeneration,
    } = 100,
    /// Records what a key space is called, so that operators can find it once its workers have gone.
    NameKeySpace(TenantId, KeySpace) = 101,
}

impl TenantCommand {
    pub(crate) const TAGS: &[u8] = &[10, 13, 15, 16, 24, 34, 96, 100, 101];
}

impl Catalog {
    pub(crate) fn apply_tenant(&mut self, command: &TenantCommand) {
        match *command {
            TenantCommand::NameTenant(ref name) => self.name_tenant(name.clone()),
            TenantCommand::SetQuota { tenant, bytes } => {
                self.review_shortfall();
                if let Some(number) = self.enrol(tenant) {
                    self.tenants[usize::from(number.0)].quota = bytes;
                }
                if bytes.is_none() {
                    self.shortfall.quota_lifted(tenant);
                }
            }
            TenantCommand::Purge { tenant, below } => {
                if let Some(number) = self.tenant_number(tenant) {
                    self.last_purge = self.last_purge.max(below);
                    self.tenants[usize::from(number.0)].purged_below = self.last_purge;
                    // None of its records is left to doubt.
                    self.doubts.lost.remove(&Some(tenant));
                }
            }
            TenantCommand::Erased { namespace, below } => {
                if let Some((_, mounted)) = self.mounted_mut(namespace, None) {
                    mounted.erased_below = mounted.erased_below.max(below);
                }
            }
            TenantCommand::ErasedOnly { namespace, below } => {
                if let Some((_, mounted)) = self.mounted_mut(namespace, None) {
                    mounted.erased_below = mounted.erased_below.min(below);
                }
            }
            TenantCommand::PurgeKeySpace { tenant, tag, below } => self.purge_key_space(tenant, tag, below),
            TenantCommand::NameKeySpace(tenant, ref key_space) => self.name_key_space(tenant, key_space),
            TenantCommand::ForgetEmpty => self.forget_empty_tenants(),
            TenantCommand::Enrol(tenant) => _ = self.enrol(tenant),
        }
    }

    pub(crate) fn name_tenant(&mut self, name: String) {
        if let Some(number) = self.tenant_number(TenantId::of(&name)) {
            self.tenants[usize::from(number.0)].name = Some(name);
        }
    }
}
