//! Tenants' names, for operators. Everything else knows a tenant by its id, which is a digest of the name.
//!
//! Every master hears a name when a client connects. It goes into the log only once that tenant has stored something
//! or has a quota, so clients that merely connect can't fill the catalog.

use std::collections::BTreeMap;

use kvkeep_catalog::{Catalog, Command, MAX_TENANTS, Tenant, TenantCommand};
use kvkeep_protocol::{TenantId, limits::MAX_TENANT_BYTES};

use crate::{Master, role::Role};

/// The names that the log lacks.
#[derive(Default)]
pub(crate) struct TenantNames(BTreeMap<TenantId, String>);

impl TenantNames {
    pub fn of(&self, tenant: &Tenant) -> Option<String> {
        tenant.name.as_ref().or(self.0.get(&tenant.id)).cloned()
    }
}

fn known(catalog: &Catalog, id: TenantId) -> Option<&Tenant> {
    catalog.tenant_number(id).map(|number| catalog.tenant(number))
}

impl Master {
    pub fn learn_tenant_name(&mut self, name: String) {
        let TenantNames(unlogged) = &mut self.tenant_names;
        if name.len() <= MAX_TENANT_BYTES {
            if unlogged.len() == MAX_TENANTS {
                unlogged.pop_first();
            }
            unlogged.insert(TenantId::of(&name), name);
        }
    }

    /// Proposing a name again does no harm, so it is kept until it shows in the catalog.
    pub(crate) fn log_tenant_names(&mut self) {
        let catalog = &*self.lookups.read();
        self.tenant_names.0.retain(|id, name| {
            let Some(tenant) = known(catalog, *id) else { return true };
            if tenant.name.is_none() && matches!(self.role, Role::Primary(_)) {
                self.out.propose(&Command::Tenant(TenantCommand::NameTenant(name.clone())));
            }
            tenant.name.is_none()
        });
    }
}
