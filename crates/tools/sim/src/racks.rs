//! Whole racks are killed, frozen or cut off, and nodes change racks. After the faults the copies and witnesses must be apart
//! again, and the loss of one more rack must cost only what lies nowhere else.

use std::{collections::BTreeSet, time::Duration};

use kvkeep_catalog::Name;
use kvkeep_client_core::{Call, PutOptions, Status};
use kvkeep_protocol::{NamespaceId, objects::Lead, probe};
use rand::Rng;

use crate::{
    Promise,
    world::{HostId, World},
};

/// Longer than an election, and than a disk takes to count as silent.
const NOTICED_AFTER: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(5);

impl World {
    pub fn rack_of(&self, host: HostId) -> Option<usize> {
        let host =
            if self.lent_host() == Some(host) { self.client_hosts().start } else { self.same_process(host).start };
        let is_node = self.node_hosts().contains(&host);
        let nth = if is_node { (host - self.plan.masters) / self.plan.disks_per_node } else { host };
        (nth + self.hosts[host].racks_moved).checked_rem(self.plan.racks)
    }

    pub fn rack_label(&self, host: HostId) -> Option<String> {
        self.rack_of(host).map(|rack| format!("rack {rack}"))
    }

    pub fn strike_a_rack(&mut self) {
        self.oracle.upset(self.plan.lease);
        let host = self.rng.random_range(self.node_hosts());
        let host = self.same_process(host).start;
        if self.rng.random_ratio(1, 4) && self.hosts[host].up && self.lent_host() != Some(host) {
            probe::reached("rack: a node moved to another");
            self.kill(host, false);
            self.hosts[host].racks_moved += 1;
            return self.start(host);
        }
        let rack = self.rng.random_range(0..self.plan.racks);
        let undo = self.take_away(rack);
        self.for_a_while(undo);
    }

    /// Gives what brings it back.
    fn take_away(&mut self, rack: usize) -> impl FnOnce(&mut World) + 'static {
        let (mut inside, outside): (Vec<_>, Vec<_>) =
            (0..self.hosts.len()).partition(|&host| self.rack_of(host) == Some(rack));
        let (how, mut uplink) = (self.rng.random_range(0..3), Vec::new());
        tracing::info!(rack, how, "a rack is away");
        probe::reached(["rack: killed", "rack: frozen", "rack: cut off"][how]);
        if how == 2 {
            uplink.extend(inside.iter().flat_map(|&own| outside.iter().flat_map(move |&it| [(own, it), (it, own)])));
            self.cut.extend(&uplink);
        }
        inside.retain(|&host| self.hosts[host].up && how != 2);
        for &host in &inside {
            if how == 0 { self.kill(host, true) } else { self.hosts[host].frozen = true }
        }
        move |world| {
            world.cut.retain(|link| !uplink.contains(link));
            for host in inside {
                if how == 0 { world.start(host) } else { world.hosts[host].frozen = false }
            }
        }
    }

    /// Saves that name a stored block lie in its rack, and those that name the same absent one lie together.
    fn audit_leads(&mut self, open: &BTreeSet<NamespaceId>) -> Option<()> {
        let host = self.client_hosts().end - 1;
        // A lender's saves go to its own disk.
        if self.lent_host().is_some() && host == self.client_hosts().start {
            return Some(());
        }
        let tenant = self.tenant_of(host);
        let name = |nth: u128| Name { tenant, key: (u128::MAX - 2 - nth).into() };
        for (nth, lead) in [(0, None), (1, Some(0)), (2, Some(4)), (3, Some(4))] {
            let (key, beside) = (name(nth).key, lead.map(|lead| Lead { key: name(lead).key, parent: None }));
            let (sizes, options) = (vec![self.size_of(key)], PutOptions::default());
            let put = Call::Put { keys: vec![key], skipped: 0, beside, sizes, prefix: true, options, keep: None };
            self.call(host, put, TIMEOUT);
            self.answers()?;
        }
        self.oracle.check_beside(name(0), name(1), open);
        self.oracle.check_beside(name(2), name(3), open);
        Some(())
    }

    /// Follows the usual audit.
    pub fn audit_racks(&mut self) -> Option<()> {
        let open = BTreeSet::from_iter(self.live_disks().into_iter().map(|(_, id)| id));
        self.wait_until("the witnesses are apart", |world| world.oracle.are_seats_apart(&open))?;
        self.wait_until("the copies are apart", |world| world.oracle.are_copies_apart(&open))?;
        self.audit_leads(&open)?;

        let rack = self.rng.random_range(0..self.plan.racks);
        let is_lost = |host: HostId| self.rack_of(host) == Some(rack);
        let nodes = self.live_disks().into_iter().filter(|&(host, _)| self.lent_host() != Some(host));
        let racks = BTreeSet::from_iter(nodes.map(|(host, _)| self.rack_of(host)));
        if racks.len() < 3 || 2 * self.master_hosts().filter(|&host| is_lost(host)).count() >= self.plan.masters {
            return Some(());
        }
        let left =
            BTreeSet::from_iter(self.live_disks().into_iter().filter(|&(host, _)| !is_lost(host)).map(|it| it.1));
        let lost_clients = Vec::from_iter(self.client_hosts().filter(|&host| is_lost(host)));
        // The clients are needed to tell.
        lost_clients.into_iter().for_each(|host| self.hosts[host].racks_moved += 1);
        self.oracle.upset(self.plan.lease + 4 * TIMEOUT);
        let bring_back = self.take_away(rack);
        self.run_for(NOTICED_AFTER);
        probe::reached("rack: audited without one");
        self.require_hits(&left, |_, _| true)?;

        let (host, keys) = (self.client_hosts().start, vec![(u128::MAX - 1).into()]);
        let (sizes, options) = (vec![self.size_of(keys[0])], PutOptions::default());
        let put = Call::Put { keys: keys.clone(), skipped: 0, beside: None, sizes, prefix: false, options, keep: None };
        // Pins may fill what is left of small disks.
        let has_room = self.oracle.has_half_empty_node(&left);
        for (call, due) in
            [(put.clone(), Status::Saved), (Call::Remove { keys }, Status::Removed), (put, Status::Saved)]
        {
            self.call(host, call, TIMEOUT);
            let status = self.answers()?[0].1;
            if status != due && has_room {
                self.oracle.violate(Promise::Racks, format!("with a rack away, a call was {status} and not {due}"));
            }
        }
        self.oracle.upset(self.plan.lease);
        bring_back(self);
        self.release_waiting();
        self.wait_until("the rack is back in service", World::is_whole)
    }
}
