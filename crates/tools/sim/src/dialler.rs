//! Drives a process's production [`Binding`], as the real dialler does, in the runs that have a second cluster.
//!
//! The handshake, which also turns a bound process away from another cluster, is left out. So the binding stands alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use kvkeep_protocol::{
    Address, ClusterId, ConnectionId,
    binding::{Binding, Word},
    control::{Announce, FromMaster},
    probe,
};

use crate::{
    links::REDIAL,
    world::{HostId, World, address, host_at},
};

pub struct Dialler {
    binding: Binding,
    /// What the binding said at the last review.
    cluster: Option<ClusterId>,
    /// Each of these has a link, or a dial that is due.
    dialled: BTreeSet<Address>,
    open: BTreeMap<ConnectionId, Open>,
}

struct Open {
    address: Address,
    announce: Option<Announce>,
    /// What the process has yet to hear.
    held: Vec<FromMaster>,
}

impl Open {
    fn cluster(&self) -> Option<ClusterId> {
        self.announce.as_ref()?.cluster
    }
}

impl World {
    pub fn start_dialler(&mut self, host: HostId) {
        let (binding, cluster, dialled, open) = Default::default();
        self.diallers.insert(host, Dialler { binding, cluster, dialled, open });
        self.reread_settings(host);
    }

    /// Every process has the cluster file, and dials nothing until `init` has written it.
    pub fn reread_settings(&mut self, host: HostId) {
        let Some(id) = self.clusters.current else { return };
        let masters = Vec::from_iter(self.master_hosts().map(address));
        let binding = &mut self.dialler(host).binding;
        if binding.to_dial().is_empty() {
            *binding = Binding::new(None, &masters);
        }
        binding.told(id, &masters, false).expect("the file only moves on");
        self.review(host);
    }

    fn dialler(&mut self, host: HostId) -> &mut Dialler {
        self.diallers.get_mut(&host).expect("it is up")
    }

    /// The links that this process has at an address.
    pub fn links_at(&self, host: HostId, address: &Address) -> Vec<ConnectionId> {
        self.diallers[&host].open.iter().filter(|(_, link)| link.address == *address).map(|(&id, _)| id).collect()
    }

    fn dial_later(&mut self, host: HostId, delay: Duration, address: Address) {
        self.step(host, delay, move |world| world.dial_address(host, address));
    }

    fn dial_address(&mut self, host: HostId, address: Address) {
        if !self.dialler(host).binding.to_dial().contains(&address) {
            self.dialler(host).dialled.remove(&address);
            return;
        }
        let (master, is_next_door) = (host_at(&address), self.leads_next_door(&address));
        let link = if is_next_door { self.visit(host, master) } else { self.connect(host, master) };
        if let Some(id) = link {
            self.dialler(host).open.insert(id, Open { address, announce: None, held: Vec::new() });
            return;
        }
        let is_hanging = !is_next_door && self.hosts[master].up;
        let binding = &mut self.dialler(host).binding;
        let was_awaited = matches!(binding.word(&address), Word::Awaited | Word::Late);
        binding.heard(&address, if is_hanging && was_awaited { Word::Late } else { Word::Nothing });
        let delay = self.about(REDIAL);
        self.dial_later(host, delay, address);
        self.review(host);
    }

    /// `None` is the end of the connection.
    pub fn dialler_hears(&mut self, host: HostId, id: ConnectionId, message: Option<FromMaster>) {
        let Dialler { binding, open, .. } = self.dialler(host);
        let Some(link) = open.get_mut(&id) else { return };
        match message {
            Some(FromMaster::Announce(announce)) => {
                binding.announced(&link.address, &announce);
                link.announce = Some(announce.clone());
                link.held.push(FromMaster::Announce(announce));
            }
            Some(message) if link.held.is_empty() => return self.hear_master(host, id, Some(message)),
            Some(message) => return link.held.push(message),
            None => self.hang_up(host, id),
        }
        self.review(host);
    }

    fn hang_up(&mut self, host: HostId, id: ConnectionId) {
        let Dialler { binding, cluster, open, .. } = self.dialler(host);
        let Open { address, .. } = open.remove(&id).expect("it was open");
        let word = match binding.word(&address) {
            Word::Names(named) if Some(named) == *cluster => Word::Awaited,
            Word::Names(other) => Word::Names(other),
            _ => Word::Nothing,
        };
        binding.heard(&address, word);
        self.break_link(id);
        self.hear_master(host, id, None);
        let delay = self.about(REDIAL);
        self.dial_later(host, delay, address);
    }

    /// Brings the links into line with the binding.
    fn review(&mut self, host: HostId) {
        let disks = self.same_process(host).filter_map(|disk| self.nodes.get(&disk)?.node.as_ref());
        let own = disks.filter(|node| node.stopped().is_none()).filter_map(|node| node.cluster()).collect();
        let Dialler { binding, cluster, open, .. } = self.dialler(host);
        binding.review(&own);
        let earlier = mem::replace(cluster, binding.cluster());
        if *cluster != earlier {
            let words = Vec::from_iter(binding.to_dial().into_iter().map(|address| (address, binding.word(address))));
            tracing::info!(host, ?cluster, ?words, "bound");
        }
        let is_foreign = |its| cluster.map_or(earlier == Some(its), |ours| its != ours);
        let must_go = |link: &Open| link.cluster().is_some_and(is_foreign);
        let going = Vec::from_iter(open.iter().filter(|(_, it)| must_go(it)).map(|it| *it.0));
        for id in going {
            probe::reached("sim: hung up on another cluster");
            self.hang_up(host, id);
        }

        let Dialler { binding, cluster, dialled, open } = self.dialler(host);
        let mut heard = Vec::new();
        for (&id, link) in open.iter_mut().filter(|(_, link)| [None, *cluster].contains(&link.cluster())) {
            if let Some(announce) = link.announce.as_ref().filter(|_| !link.held.is_empty()) {
                binding.learn(&link.address, announce);
            }
            heard.extend(link.held.drain(..).map(|message| (id, message)));
        }
        let new = Vec::from_iter(binding.to_dial().into_iter().filter(|&it| dialled.insert(it.clone())).cloned());
        heard.into_iter().for_each(|(id, message)| self.hear_master(host, id, Some(message)));
        new.into_iter().for_each(|address| self.dial_later(host, Duration::ZERO, address));
    }
}
