//! After the faults: service must return, with an operator's help only where disks were destroyed, and every object that no fault destroyed must hit.

use std::{collections::BTreeSet, time::Duration};

use kvkeep_catalog::Name;
use kvkeep_client_core::{Call, PutOptions, Status};
use kvkeep_protocol::{
    NamespaceId,
    admin::{AdminRequest, Choice},
    footprint, probe,
};

use crate::{
    Promise,
    masters::is_open,
    oracle::Oracle,
    world::{HostId, World},
};

const PATIENCE: Duration = Duration::from_secs(20);
const TIMEOUT: Duration = Duration::from_secs(5);
const KEEPS_END_WITHIN: Duration = Duration::from_secs(10);
/// Longer than any fault or stall lasts.
pub const AFTERMATH: Duration = Duration::from_secs(3);

impl World {
    pub fn recover_and_audit(&mut self) {
        self.stormy = false;
        self.nodes.values().for_each(|state| state.disk.misdirect_to.set(None));
        self.masters.values().for_each(|state| state.folder.fail_after(None));
        self.run_for(AFTERMATH);
        self.start_all();
        let is_sound = self.audit().is_some();
        if is_sound && self.plan.racks > 0 && !self.oracle.is_blind() {
            self.audit_racks();
        }
        if self.plan.upgrades {
            self.audit_upgrade();
        }
    }

    /// `None` once anything has been violated.
    fn audit(&mut self) -> Option<()> {
        self.forget_missing_witnesses();
        let deadline = self.now + PATIENCE;
        self.wait_until("every master has caught up and every disk is open", World::is_whole)?;
        let open: BTreeSet<_> = self.live_disks().into_iter().map(|(_, id)| id).collect();
        if self.is_a_panel_destroyed() {
            probe::reached("sim: read while a panel was destroyed");
            self.require_hits(&open, Oracle::is_confirmed)?;
            self.wait_until("no panel is destroyed", |world| world.is_whole() && !world.is_a_panel_destroyed())?;
            if self.now > deadline {
                self.oracle.violate(Promise::Recovery, "a panel stayed destroyed for too long".into());
            }
        }
        for &namespace in &open {
            self.ask_primary(AdminRequest::Drain { namespace, on: false });
        }

        // A drive that was slow to fail a read rests for twenty times as long before it is tried again.
        let is_resting = |world: &World| {
            world
                .nodes
                .iter()
                .any(|(&host, it)| it.node.as_ref().is_some_and(|it| it.is_resting_from_trials(world.clock(host))))
        };
        let jumps = self.nodes.values().map(|it| it.jumps_in_trials).max().unwrap_or_default();
        self.wait_at_most(PATIENCE + 20 * jumps, "no drive rests", |world| !is_resting(world))?;
        // Long enough for a time to live, and for the puts that a purge waits for.
        self.run_for(AFTERMATH);
        if !self.oracle.is_forked() {
            self.oracle.check_upkeep_finished(&open);
        }
        self.require_hits(&open, |_, _| true)?;

        let (host, key) = (self.client_hosts().start, u128::MAX.into());
        let put_of = |size| Call::Put {
            keys: vec![key],
            skipped: 0,
            beside: None,
            sizes: vec![size],
            prefix: false,
            options: PutOptions::default(),
            keep: None,
        };
        let put = put_of(self.size_of(key));
        self.call(host, put.clone(), TIMEOUT);
        let mut answers = self.answers()?;
        if answers[0].1 == Status::Unavailable && self.do_keeps_fill_quota(host, self.size_of(key)) {
            self.run_for(KEEPS_END_WITHIN);
            self.call(host, put.clone(), TIMEOUT);
            answers = self.answers()?;
        }
        if answers[0].1 == Status::Unavailable && self.do_pins_count_on_silent_disks(&open, self.size_of(key)) {
            probe::reached("sim: pins filled the disks while others were silent");
            self.run_for(self.plan.lease + AFTERMATH);
            self.call(host, put, TIMEOUT);
            answers = self.answers()?;
        }
        let takes_objects = |host| !self.plan.has_witness || host != self.node_hosts().start;
        let mut disks = self.live_disks();
        disks.retain(|&(host, disk)| takes_objects(host) && open.contains(&disk));
        let is_too_large = disks.iter().all(|&(_, disk)| self.do_pins_keep_out(disk, self.size_of(key)));
        if answers[0].1 == Status::Unavailable && is_too_large {
            self.call(host, put_of(1), TIMEOUT);
            answers = self.answers()?;
        }
        if answers[0].1 != Status::Saved && !disks.is_empty() {
            self.oracle.violate(Promise::Recovery, format!("after the faults, a put was {}", answers[0].1));
        }
        self.require_keeps_to_end();
        Some(())
    }

    /// A quota that has been lowered waits for them.
    fn do_keeps_fill_quota(&self, client: HostId, size: u64) -> bool {
        // While the oracle can't follow the log, its own catalog is out of date.
        let current = self.primary().filter(|_| self.oracle.is_blind()).map(|(_, primary)| primary.catalog());
        let (catalog, tenant) = (current.as_deref().unwrap_or(&self.oracle.catalog), self.tenant_of(client));
        let quota = catalog.tenant_number(tenant).and_then(|number| catalog.tenant(number).quota);
        catalog.pins().kept_bytes(tenant) > 0
            && quota.is_some_and(|quota| catalog.pins().held_by(tenant).bytes + footprint(size) > quota)
    }

    /// A disk that is gone counts toward the pins' bound until its lease ends, so they may fill the rest until then.
    fn do_pins_count_on_silent_disks(&self, open: &BTreeSet<NamespaceId>, size: u64) -> bool {
        let Some((_, primary)) = self.primary() else { return false };
        let catalog = primary.catalog();
        let disks = catalog.namespaces().map(|(_, it)| it).filter(|it| !it.mounted.is_witness_only());
        let (here, gone): (Vec<_>, Vec<_>) = disks.partition(|it| open.contains(&it.mounted.id));
        gone.iter().any(|it| !it.mounted.is_dormant())
            && here.iter().all(|it| it.usage.pinned.bytes + footprint(size) > it.mounted.disk.geometry.data.length)
    }

    fn require_keeps_to_end(&mut self) {
        let deadline = self.now + KEEPS_END_WITHIN;
        let is_any = |pins: &kvkeep_catalog::Pins| pins.tenants().any(|(tenant, _)| pins.kept_bytes(tenant) > 0);
        while self.oracle.violation.is_none() && !self.oracle.is_blind() && is_any(self.oracle.catalog.pins()) {
            self.run_for(Duration::from_secs(1));
            if self.now > deadline {
                self.oracle.violate(Promise::Kept, "a keep never ended".into());
            }
        }
    }

    /// Pins may hold three quarters of the disks in service, and here an object may be larger than the rest of one.
    fn do_pins_keep_out(&self, disk: NamespaceId, size: u64) -> bool {
        let Some((_, primary)) = self.primary() else { return false };
        let catalog = primary.catalog();
        catalog.namespace_number(disk).map(|number| catalog.namespace(number)).is_some_and(|disk| {
            let (length, pinned) = (disk.mounted.disk.geometry.data.length, disk.usage.pinned.bytes);
            pinned > 0 && footprint(size) > (length - pinned).max(length / 4)
        })
    }

    pub fn is_whole(&self) -> bool {
        self.hosts.iter().all(|host| !host.lost)
            && self.master_hosts().all(|host| self.has_caught_up(host))
            && self.clients.values().all(|client| client.is_idle())
            && self.primary().is_some_and(|(_, master)| {
                master.catalog().doubts().calls.is_empty()
                    && master.catalog().doubts().unwitnessed_doubt.is_none()
                    && master.catalog().doubts().lost.is_empty()
                    && self.live_disks().iter().all(|&(host, id)| is_open(master, id) && self.is_serving(host))
            })
    }

    /// Most of the nodes' witnesses are gone for good, so puts wait until those turn dormant and the operator forgets them.
    fn is_a_panel_destroyed(&self) -> bool {
        let (live, (_, primary)) = (self.live_disks(), self.primary().expect("the cluster is whole"));
        !live.is_empty() && !primary.catalog().doubts().can_witness(|disk| live.iter().any(|&(_, it)| it == disk))
    }

    /// Of the keys that have an undamaged copy on these disks, each that `is_due` must hit.
    pub fn require_hits(&mut self, open: &BTreeSet<NamespaceId>, is_due: fn(&mut Oracle, Name) -> bool) -> Option<()> {
        let mut missed = self.oracle.readable(open);
        // The first read may have found a damaged copy. Repair and hot copies may still be evicting.
        for _ in 0..3 {
            let still = self.oracle.readable(open);
            missed.retain(|&name| still.contains(&name) && is_due(&mut self.oracle, name));
            missed = self.misses(missed)?;
        }
        if !missed.is_empty() {
            self.oracle.violate(Promise::NoLoss, format!("after the faults, these did not hit: {missed:?}"));
        }
        Some(())
    }

    /// What `status` tells an operator to do, about witnesses whose disks a fault has destroyed.
    fn forget_missing_witnesses(&mut self) {
        let problems = self.primary().map(|(_, master)| master.status().problems).unwrap_or_default();
        let epoch = self.primary().map(|(_, master)| master.catalog().epoch()).unwrap_or_default();
        let advice = Vec::from_iter(problems.iter().filter(|it| it.message.contains("gone for good, `kvkeep forget`")));
        let known =
            self.primary().map(|(_, it)| Vec::from_iter(it.catalog().namespaces().map(|(_, it)| it.mounted.id)));
        for disk in known.unwrap_or_default() {
            let is_named = advice.iter().any(|problem| problem.message.contains(&disk.to_string()));
            if is_named && self.live_disks().iter().all(|&(_, live)| live != disk) {
                probe::reached("sim: forgot a missing witness");
                self.oracle.may_forget(disk);
                self.oracle.may_drop_hidden(epoch);
                self.ask_primary(AdminRequest::ForgetAnd(disk, Choice::DropHidden));
            }
        }
        if advice.is_empty() && problems.iter().any(|it| it.message.contains("`kvkeep resume --drop-hidden`")) {
            probe::reached("sim: dropped objects whose witnesses were forgotten");
            self.oracle.may_drop_hidden(epoch);
            self.ask_primary(AdminRequest::Resume(Choice::DropHidden));
        }
        self.later(Duration::from_millis(500), World::forget_missing_witnesses);
    }

    fn misses(&mut self, names: Vec<Name>) -> Option<Vec<Name>> {
        self.answers()?;
        for name in names {
            let host =
                self.client_hosts().find(|&host| self.tenant_of(host) == name.tenant).expect("some client put it");
            self.call(
                host,
                Call::Get { keys: vec![name.key], capacities: vec![self.size_of(name.key)], prefix: false },
                TIMEOUT,
            );
        }
        Some(self.answers()?.into_iter().filter(|(_, status)| *status != Status::Hit).map(|(name, _)| name).collect())
    }

    pub fn answers(&mut self) -> Option<Vec<(Name, Status)>> {
        self.wait_until("every call has returned", |world| world.clients.values().all(|client| client.is_idle()))?;
        Some(self.clients.values_mut().flat_map(|client| client.audited.drain(..)).collect())
    }

    /// Of two clones, one has stopped for good.
    pub fn live_disks(&self) -> Vec<(HostId, NamespaceId)> {
        let running = self.nodes.iter().filter_map(|(&host, state)| Some((host, state.node.as_ref()?)));
        running.filter(|(_, node)| node.stopped().is_none()).map(|(host, node)| (host, node.namespace())).collect()
    }

    fn is_serving(&self, host: HostId) -> bool {
        let healthy = |node: &kvkeep_node::Node| node.health(self.clock(host)) == kvkeep_protocol::mount::Health::Good;
        self.nodes[&host].node.as_ref().is_some_and(|node| node.is_open() && healthy(node))
    }

    pub fn wait_until(&mut self, what: &str, done: impl Fn(&World) -> bool) -> Option<()> {
        self.wait_at_most(PATIENCE, what, done)
    }

    fn wait_at_most(&mut self, patience: Duration, what: &str, done: impl Fn(&World) -> bool) -> Option<()> {
        let deadline = self.now + patience;
        while !done(self) && self.oracle.violation.is_none() {
            if self.now > deadline {
                let running = self.masters.values().filter_map(|master| master.running.as_ref());
                let views: Vec<_> = running.map(|running| running.master.consensus().status()).collect();
                self.oracle.violate(Promise::Recovery, format!("gave up waiting until {what}: {views:?}"));
            }
            self.run_for(Duration::from_millis(50));
        }
        self.oracle.violation.is_none().then_some(())
    }
}
