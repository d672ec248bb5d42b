//! Who may ask for what. Each message is judged by its connection's principal, never by what it says of itself.

use std::{mem, time::Duration};

use kvkeep_consensus::Refused;
use kvkeep_protocol::{
    ClusterId, ConnectionId, Principal, RequestId, TenantId, Time,
    admin::{AdminReply, AdminRequest, MAKE_A_NEW_CLUSTER},
    control::ToMaster,
    limits::{MAX_BATCH, MAX_PROBED_KEYS, max_lookup_keys},
    mount::{MountRefusal, NodeMessage, NodeOrder},
    objects::{Reply, Request},
};

use crate::{Master, context::Caller, primary::Primary, role::Role};

/// Requests are served once they name this many keys, or at the next flush. That is enough for their cache misses to
/// overlap, and few enough for what was fetched to stay cached.
const GROUPED_KEYS: usize = 64;
/// A run counts as no more, since it reads ahead for its own blocks.
const MOST_KEYS_OF_RUN: usize = 4;

/// A tenant's request, other than a lookup.
pub(crate) struct Asked {
    pub caller: Caller,
    pub tenant: TenantId,
    pub request: Request,
}

/// Requests that have yet to be served, in order.
#[derive(Default)]
pub(crate) struct Group {
    requests: Vec<Asked>,
    keys: usize,
}

impl Master {
    pub fn receive(&mut self, now: Time, connection: ConnectionId, message: ToMaster) {
        self.receive_after(now, connection, message, Duration::ZERO);
    }

    /// The message has `waited` this long in the driver's queues.
    pub fn receive_after(&mut self, now: Time, connection: ConnectionId, message: ToMaster, waited: Duration) {
        if let Some(principal) = self.connections.get(&connection).cloned() {
            self.receive_from(now, connection, &principal, message, waited);
        }
    }

    /// For a driver that knows who is at the other end. With thousands of connections, that saves two cache misses.
    pub fn receive_from(
        &mut self,
        now: Time,
        connection: ConnectionId,
        principal: &Principal,
        message: ToMaster,
        waited: Duration,
    ) {
        match (message, principal) {
            // Its caller has gone.
            (ToMaster::Request(request, Request::Reserve(reserve)), _)
                if waited.as_millis() > reserve.hold_ms.into() =>
            {
                metrics::counter!("kvkeep_master_shed_requests_total").increment(1);
                self.out.reply(Caller { connection, request }, Reply::Overloaded);
            }
            (ToMaster::Request(request, body), &Principal::Tenant(tenant)) => {
                self.request(now, Caller { connection, request }, tenant, body);
            }
            (ToMaster::Request(request, _), _) => {
                self.out.reply(Caller { connection, request }, Reply::Invalid("only a tenant can use objects".into()));
            }
            // A driver of several masters passes these on by itself.
            (ToMaster::Relay(_), _) => {}
            (ToMaster::Node(_, NodeMessage::WallClock(unix_ms)), _) => self.heard_node_clock(now, connection, unix_ms),
            (ToMaster::Node(namespace, NodeMessage::Mount(mount)), _) if self.is_other_cluster(mount.cluster) => {
                self.out.order(connection, namespace, NodeOrder::Refused(MountRefusal::OtherCluster));
            }
            (ToMaster::Node(namespace, message), Principal::Node | Principal::Tenant(_)) => {
                let owner = if let Principal::Tenant(tenant) = principal { Some(*tenant) } else { None };
                if let NodeMessage::Leaderless { cluster, .. } = message {
                    self.announcer.note_waiting(now, connection);
                    let is_news = owner.is_none() && self.consensus.cluster().is_none();
                    self.used_disks.extend(cluster.filter(|_| is_news).map(|it| ((connection, namespace), it)));
                }
                if self.check_recoveries(now, connection, owner, namespace, &message) {
                    self.as_primary(now, |primary, cx| primary.node_message(cx, connection, owner, namespace, message));
                }
            }
            (ToMaster::Node(namespace, _), _) => {
                self.out.order(connection, namespace, NodeOrder::Refused(MountRefusal::NotAllowed));
            }
            (ToMaster::AdminOf(cluster, request, _), _) if self.is_other_cluster(Some(cluster)) => {
                let refusal = AdminReply::Refused(format!("this master is not of cluster {cluster}"));
                self.out.answer(Caller { connection, request }, refusal);
            }
            (ToMaster::Admin(request, body) | ToMaster::AdminOf(_, request, body), Principal::Operator) => {
                self.admin(now, connection, request, body)
            }
            (ToMaster::Admin(request, _) | ToMaster::AdminOf(_, request, _), _) => {
                let refusal = AdminReply::Refused("this needs an operator's credential".into());
                self.out.answer(Caller { connection, request }, refusal);
            }
        }
    }

    fn is_other_cluster(&self, named: Option<ClusterId>) -> bool {
        named.zip(self.consensus.cluster()).is_some_and(|(theirs, ours)| theirs != ours)
    }

    fn request(&mut self, now: Time, caller: Caller, tenant: TenantId, request: Request) {
        let most = match &request {
            Request::Lookup(lookup) => max_lookup_keys(lookup.prefix),
            Request::Probe(_) => MAX_PROBED_KEYS,
            _ => MAX_BATCH,
        };
        if request.batch_len() > most {
            self.out.reply(caller, Reply::Invalid(format!("a request may name at most {most} keys")));
        } else if let Request::Lookup(lookup) = request {
            // A driver of several masters passes lookups through a `LookupQueue` instead.
            let reply = self.lookups.answer_alone(tenant, &lookup, self.time.wall_unix_s);
            self.out.reply(caller, reply.unwrap_or(Reply::Overloaded));
        } else if let Request::Probe(keys) = request {
            self.out.reply(caller, Reply::Probed(self.lookups.probe(tenant, &keys)));
        } else if let Request::KeySpace(named) = request {
            match named.iter().try_for_each(|(key_space, _)| key_space.check()) {
                Ok(()) => self.heard_key_spaces(caller.connection, tenant, named),
                Err(mistake) => self.out.reply(caller, Reply::Invalid(mistake)),
            }
        } else if let Request::Waiting = request {
            self.announcer.note_waiting(now, caller.connection);
        } else if let Request::Unknown(why) = request {
            self.out.reply(caller, Reply::Unsupported(why));
        } else if let Request::Report(outcomes) = request {
            let is_known = self.catalog().tenant_number(tenant).is_some();
            metrics::counter!("kvkeep_master_cross_rack_bytes_total", "by" => "load").increment(outcomes.far_bytes);
            self.reports.add(is_known.then_some(tenant), *outcomes);
            self.clients.reported(caller.connection, *outcomes);
            if self.is_crowded && self.traffic.is_calm(&self.lookups) {
                self.out.reply(caller, Reply::Calm);
            }
        } else {
            self.traffic.asked(request.batch_len());
            self.group.keys += match &request {
                Request::Reserve(it) => request.batch_len().min(MOST_KEYS_OF_RUN * it.objects.len()).max(1),
                _ => request.batch_len().max(1),
            };
            self.group.requests.push(Asked { caller, tenant, request });
            if self.group.keys >= GROUPED_KEYS {
                self.serve_group(now);
            }
        }
    }

    pub(crate) fn serve_group(&mut self, now: Time) {
        if self.group.requests.is_empty() {
            return;
        }
        let mut requests = mem::take(&mut self.group).requests;
        self.as_primary(now, |primary, cx| primary.serve_requests(cx, &mut requests));
        // Any that are left came to a standby.
        for Asked { caller, request, .. } in requests.drain(..) {
            if !matches!(
                request,
                Request::Abort(_)
                    | Request::Slow(_)
                    | Request::Unreachable(_)
                    | Request::Unsaved(_)
                    | Request::Reached(..)
            ) {
                self.out.reply(caller, Reply::NotPrimary);
            }
        }
        self.group.requests = requests;
    }

    fn admin(&mut self, now: Time, connection: ConnectionId, request: RequestId, body: AdminRequest) {
        self.serve_group(now);
        let caller = Caller { connection, request };
        let body = match self.among_groups(body) {
            Ok(body) => body,
            Err(why) => return self.out.answer(caller, AdminReply::Refused(why)),
        };
        if let AdminRequest::Purge(tenant) | AdminRequest::PurgeOnce(tenant, _) = body
            && self.leaps_for_purge(now, caller, tenant)
        {
            return;
        }
        let begun = match (body, &self.role) {
            (AdminRequest::Status, _) => return self.read_status(now, caller),
            (AdminRequest::Unknown(why), _) => return self.out.answer(caller, AdminReply::Refused(why)),
            (AdminRequest::NameTenant(name), _) => {
                self.learn_tenant_name(name);
                self.review_tenants();
                Ok(())
            }
            (AdminRequest::Init { succeeds }, _) => self.init(succeeds),
            (AdminRequest::AddMaster(address), _) => self.consensus.add_master(&address),
            (AdminRequest::RemoveMaster(address), _) => self.consensus.remove_master(&address),
            (AdminRequest::CanRecover { .. } | AdminRequest::Recover { .. } | AdminRequest::StartNewCluster, _) => {
                Err(Refused::Invalid(format!(
                    "since 0.6.0 no master can be recovered. Start what `kvkeep status` names, or {MAKE_A_NEW_CLUSTER}"
                )))
            }
            (AdminRequest::Backup, _) => {
                Err(Refused::Invalid("since 0.6.0 a backup holds only the quotas: use that release's command".into()))
            }
            (AdminRequest::UpgradeStatus, Role::Primary(_)) => {
                return self.out.answer(caller, AdminReply::Upgrade(self.upgrade_status().into()));
            }
            (AdminRequest::Clients, Role::Primary(_)) => {
                let (_, all) = self.list_clients(&self.catalog(), usize::MAX);
                return self.out.answer(caller, AdminReply::Clients(all));
            }
            (AdminRequest::FinishUpgrade { skip_dormant }, Role::Primary(_)) => {
                return self.finish_upgrade(now, caller, skip_dormant);
            }
            (body, _) => match self.as_primary(now, |primary, cx| primary.admin(cx, caller, body)) {
                Some(()) => return,
                None => Err(Refused::NotPrimary),
            },
        };
        self.out.answer(caller, reply_to_begun(begun));
    }

    pub(crate) fn begin_due_handover(&mut self, now: Time) -> bool {
        let Some((caller, to)) = self.as_primary(now, Primary::due_handover).flatten() else { return false };
        let begun = self.consensus.hand_over(to.as_ref());
        if begun.is_err() {
            self.as_primary(now, |primary, _| primary.handover_refused());
        }
        if let Some(caller) = caller {
            self.out.answer(caller, reply_to_begun(begun));
        }
        true
    }
}

fn reply_to_begun(begun: Result<(), Refused>) -> AdminReply {
    match begun {
        Ok(()) => AdminReply::Done,
        Err(Refused::NotPrimary) => AdminReply::NotPrimary,
        Err(Refused::Busy(why)) => AdminReply::Busy(why.into()),
        Err(refusal) => AdminReply::Refused(refusal.to_string()),
    }
}
