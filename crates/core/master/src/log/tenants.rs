//! Keeps the table of tenants: logs their names, and has the empty ones forgotten.
//!
//! Names are for operators. Everything else knows a tenant by its id, which is a digest of the name.
//!
//! Every master hears a name when a client connects. It goes into the log only once that tenant has stored something
//! or has a quota, so clients that merely connect can't fill the catalog.

use std::collections::BTreeMap;

use kvkeep_catalog::{Command, MAX_TENANTS, Tenant, TenantCommand};
use kvkeep_protocol::{TenantId, limits::MAX_TENANT_BYTES};

use crate::{Master, role::Role};

/// A few empty tenants stay, with their counts, for the operator who wonders what became of them.
const MOST_EMPTY: usize = MAX_TENANTS / 64;

/// The names that this master has heard.
#[derive(Default)]
pub(crate) struct TenantNames(BTreeMap<TenantId, String>);

impl TenantNames {
    pub fn of(&self, tenant: &Tenant) -> Option<String> {
        tenant.name.clone().or_else(|| self.heard(tenant.id))
    }

    pub fn heard(&self, tenant: TenantId) -> Option<String> {
        self.0.get(&tenant).cloned()
    }
}

impl Master {
    pub fn learn_tenant_name(&mut self, name: String) {
        let TenantNames(heard) = &mut self.tenant_names;
        if name.len() <= MAX_TENANT_BYTES {
            if heard.len() == MAX_TENANTS {
                heard.pop_first();
            }
            heard.insert(TenantId::of(&name), name);
        }
    }

    /// Call each second. Proposing a name again does no harm.
    pub(crate) fn review_tenants(&mut self) {
        let catalog = &*self.lookups.read();
        let is_known = |id| catalog.tenant_number(id).is_some();
        self.reports.counts.keep_tenants(is_known);
        self.ranking.misses.counts.keep_tenants(is_known);
        if !matches!(self.role, Role::Primary(_)) {
            return;
        }
        let unnamed = catalog.known_tenants().filter(|(_, tenant)| tenant.name.is_none());
        for name in unnamed.filter_map(|(_, tenant)| self.tenant_names.of(tenant)) {
            self.out.propose(&Command::Tenant(TenantCommand::NameTenant(name)));
        }
        let most_empty = MOST_EMPTY.min(MAX_TENANTS - catalog.known_tenants().count());
        if catalog.empty_tenants().nth(most_empty).is_some() {
            self.out.propose(&Command::Tenant(TenantCommand::ForgetEmpty));
        }
    }
}
