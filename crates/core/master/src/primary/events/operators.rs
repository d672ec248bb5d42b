//! An operator's requests, and what only the primary can add to a status.

use kvkeep_catalog::{Catalog, Command, NamespaceNumber, TenantCommand, TermCommand};
use kvkeep_protocol::{
    Address, ConnectionId, Epoch, Level, NamespaceId, TenantId,
    admin::{AdminReply, AdminRequest, Choice, NamespaceStatus, NotedGroup, Problem},
};

use crate::{
    context::{Caller, Context},
    primary::{Primary, disks::clashes, handover::Handover, history::seating::Seating, purges, reads::Read},
};

impl Primary {
    pub fn admin(&mut self, cx: &mut Context, caller: Caller, request: AdminRequest) {
        match request {
            AdminRequest::Dump => self.reads.push(cx, Read::Dump(caller)),
            AdminRequest::Forget(disk) | AdminRequest::ForgetAnd(disk, _)
                if self.witnesses.rests_on_deputies_of(
                    cx.now,
                    &Seating { catalog: cx.catalog, namespaces: &self.namespaces },
                    disk,
                ) =>
            {
                let why = "a master is away, so forgetting this witness would stop every get and put. First start that \
                           master, or if it is gone for good, run `kvkeep masters remove`";
                cx.out.answer(caller, AdminReply::Refused(why.into()));
            }
            AdminRequest::Forget(disk) => {
                self.admin.forget(cx, &self.namespaces, &mut self.roll_call, caller, disk, false)
            }
            AdminRequest::ForgetAnd(_, Choice::MastersAreCurrent) => {
                let why =
                    "since 0.6.0 only the witnesses can vouch for hidden objects: start them, or use --drop-hidden";
                cx.out.answer(caller, AdminReply::Refused(why.into()));
            }
            AdminRequest::ForgetAnd(disk, Choice::DropHidden) => {
                self.admin.forget(cx, &self.namespaces, &mut self.roll_call, caller, disk, true);
            }
            AdminRequest::Resume(choice) => self.admin.resume(cx, &mut self.roll_call, caller, choice),
            AdminRequest::Drain { namespace, on } => self.admin.drain(cx, caller, namespace, on),
            AdminRequest::SetQuota { tenant, bytes } => {
                self.admin.apply(cx, caller, &Command::Tenant(TenantCommand::SetQuota { tenant, bytes }))
            }
            AdminRequest::ShareQuota { tenant, share, whole } => {
                cx.out.propose(&Command::Term(TermCommand::NoteQuota { tenant, bytes: whole }));
                self.admin(cx, caller, AdminRequest::SetQuota { tenant, bytes: share })
            }
            AdminRequest::NoteGroup(NotedGroup { id, is_retired }) => {
                self.admin.apply(cx, caller, &Command::Term(TermCommand::NoteGroup { id, is_retired }))
            }
            AdminRequest::Purge(tenant) => self.admin.purge(cx, &mut self.namespaces, caller, (tenant, None), None),
            AdminRequest::TakeTicket => self.admin.give_ticket(cx, &mut self.namespaces, caller),
            AdminRequest::PurgeOnce(tenant, ticket) => {
                self.admin.purge(cx, &mut self.namespaces, caller, (tenant, None), Some(ticket))
            }
            AdminRequest::PurgeKeySpace { tenant, tag, ticket, .. } => {
                self.admin.purge(cx, &mut self.namespaces, caller, (tenant, Some(tag)), Some(ticket))
            }
            AdminRequest::HandOver(to) => self.handover.prepare(cx, Some(caller), to),
            #[cfg(feature = "next-release")]
            AdminRequest::Note(_) if cx.catalog.level() < Level::SUPPORTED => {
                let why = format!("a note needs {}: run `kvkeep upgrade finish`", Level::SUPPORTED);
                cx.out.answer(caller, AdminReply::Refused(why));
            }
            #[cfg(feature = "next-release")]
            AdminRequest::Note(note) => self.admin.apply(cx, caller, &Command::Term(TermCommand::Note(note))),
            other => unreachable!("{other:?} is for the master, not the primary"),
        }
    }

    pub fn raise_level(&mut self, cx: &mut Context, caller: Caller, to: Level, skip_dormant: bool) {
        self.admin.raise_level(cx, caller, to, skip_dormant);
    }

    pub fn due_handover(&mut self, cx: &mut Context) -> Option<(Option<Caller>, Option<Address>)> {
        self.handover.take_due(cx, self.reservations.len())
    }

    pub fn mount_put_off(&mut self, disk: NamespaceId) {
        self.roll_call.put_off(disk);
    }

    pub fn handover_refused(&mut self) {
        self.handover = Handover::default();
    }

    /// If history is known to be lost, the latest epoch that any disk is known to have seen.
    pub fn lost_epoch(&self, catalog: &Catalog) -> Option<Epoch> {
        let logged = (!catalog.doubts().lost.is_empty()).then(|| catalog.epoch());
        self.mounts.ahead().filter_map(|ahead| Some(ahead.mount.seen?.epoch)).chain(logged).max()
    }

    /// Adds what only the primary knows.
    pub fn describe(&self, catalog: &Catalog, number: NamespaceNumber, status: &mut NamespaceStatus) {
        let namespace = &self.namespaces[number];
        status.state = namespace.state();
        let release = namespace.link.and(catalog.release_of(&catalog.namespace(number).mounted));
        status.version = release.map(|release| release.version.clone());
        status.silent = namespace.silent || namespace.health.is_down();
        status.writable = namespace.writable(&catalog.namespace(number).mounted).is_some();
        if !namespace.silent {
            (status.load, status.peak_load) =
                (self.placement.loads.of(number).average, self.placement.loads.peak(number));
        }
        status.writing = namespace.serving().map_or(0, |serving| serving.live_grants() as u64);
        status.seated = catalog.doubts().panels().any(|panel| panel.disks.contains(&status.id));
        status.ahead |= self.mounts.is_ahead(namespace.id);
        status.unusable_beside = self.mounts.problems_on(namespace.link).map(|it| it.message.clone()).collect();
    }

    pub fn extra_room(&self, catalog: &Catalog) -> u64 {
        self.evictions.extra_room(catalog).min(self.copies.extras.most_bytes[0])
    }

    pub fn count_short_of_copies(&self) -> u64 {
        self.copies.count_lacking()
    }

    pub fn settled_seats(&self, catalog: &Catalog) -> u32 {
        Seating { catalog, namespaces: &self.namespaces }.settled_seats()
    }

    pub fn links_of_disks(&self) -> impl Iterator<Item = ConnectionId> {
        self.namespaces.iter().filter_map(|(_, namespace)| namespace.link)
    }

    pub fn disks_ahead(&self) -> impl Iterator<Item = (NamespaceId, Option<TenantId>)> {
        self.mounts.ahead().map(|ahead| (ahead.namespace, ahead.owner))
    }

    /// The disks that have seen lost history, and that the log has never heard of.
    pub fn unknown_and_ahead(&self, catalog: &Catalog) -> impl Iterator<Item = NamespaceStatus> {
        let unknown = self.mounts.ahead().filter(|ahead| catalog.namespace_number(ahead.namespace).is_none());
        unknown.map(|ahead| NamespaceStatus {
            ahead: true,
            owner: ahead.owner,
            ..NamespaceStatus::unmounted(ahead.namespace, &ahead.mount.disk)
        })
    }

    /// Whether it can neither save nor load, whatever its disks do.
    pub fn is_down(&self, catalog: &Catalog) -> bool {
        let doubts = catalog.doubts();
        doubts.lost.contains_key(&None) || doubts.unwitnessed_doubt.is_some() || self.witnesses.has_lapsed()
    }

    /// What is wrong now, as far as only the primary can tell.
    pub fn problems(&self, catalog: &Catalog, problems: &mut Vec<Problem>) {
        self.mounts.problems(problems);
        problems.extend(clashes::problems(catalog, &self.namespaces));
        self.roll_call.problems(catalog, problems);
        Seating { catalog, namespaces: &self.namespaces }.problems(problems);
        problems.extend(self.witnesses.problem());
        self.placement.health.problems(catalog, problems);
        self.copies.problems(catalog, &self.namespaces, problems);
        self.openings.problems(self.last_round, &self.namespaces, problems);
        purges::problems(catalog, problems);
    }
}
