//! Requests to a cluster that is one of several groups.
//!
//! The log names the cache's other groups, so that a purge or a quota from a caller who does not know of them is refused.

use kvkeep_catalog::Catalog;
use kvkeep_protocol::{
    ClusterId, Level,
    admin::{AdminRequest, NotedGroup},
};

use crate::{Master, role::Role};

pub(crate) fn noted_groups(catalog: &Catalog) -> Vec<NotedGroup> {
    catalog.groups().map(|(id, is_retired)| NotedGroup { id, is_retired }).collect()
}

impl Master {
    /// The request that is to be carried out, or why none is.
    pub(super) fn among_groups(&self, request: AdminRequest) -> Result<AdminRequest, String> {
        let in_use = || NotedGroup::in_use(&noted_groups(&self.catalog()));
        let check = |listed: &[ClusterId]| {
            let lacking = in_use().into_iter().find(|&id| !listed.iter().any(|&it| it == id || it.succeeds(id)));
            lacking.map_or(Ok(()), |id| Err(format!("the list lacks the group {id}: give the current cluster file")))
        };
        // Only the primary's log is current.
        let is_primary = matches!(self.role, Role::Primary(_));
        match request {
            AdminRequest::NoteGroup(_) | AdminRequest::ShareQuota { .. } | AdminRequest::PurgeKeySpace { .. }
                if is_primary && self.catalog().level() < Level::ONE_HISTORY =>
            {
                Err("several groups, and the purge of a key space, need this release's level: run `kvkeep upgrade finish`".into())
            }
            AdminRequest::Purge(_) | AdminRequest::PurgeOnce(..) | AdminRequest::SetQuota { .. }
                if in_use().len() > 1 =>
            {
                Err("the cache has several groups: give the whole cluster file, to kvkeep 0.6.0 or later".into())
            }
            AdminRequest::PurgeAmong(tenant, ticket, listed) => {
                check(&listed).map(|()| AdminRequest::PurgeOnce(tenant, ticket))
            }
            AdminRequest::PurgeKeySpace { ref groups, .. } if groups.len().max(in_use().len()) > 1 => {
                check(groups).map(|()| request)
            }
            other => Ok(other),
        }
    }
}
