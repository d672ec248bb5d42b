//! The faults that strike a tenth of the worker machines, whose local caches the other workers may be reading from.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use kvkeep_cluster::Network;

use crate::store::Store;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WorkerFault {
    /// Their clients close, so their ports refuse connections. The others take their requests
    Kill,
    /// Every packet to or from them is lost. The others take their requests
    Freeze,
    /// Every packet between them and another worker is lost. They go on with their requests
    Firewall,
}

/// The replay's clients, and which of them takes each request.
pub struct Clients {
    /// Dealt to the machines in turn.
    stores: Vec<Box<dyn Store>>,
    machines: usize,
    /// The first tenth of the machines takes no more requests.
    has_lost_machines: AtomicBool,
}

impl Clients {
    pub fn new(stores: Vec<Box<dyn Store>>, machines: usize) -> Self {
        Self { stores, machines, has_lost_machines: AtomicBool::new(false) }
    }

    /// The same `number` always gives the same client, for as long as its machine is there.
    pub fn pick(&self, number: usize) -> &dyn Store {
        let usual = number % self.stores.len();
        if !self.has_lost_machines.load(Relaxed) || !self.is_victim(usual) {
            return &*self.stores[usual];
        }
        let survivors: Vec<_> = (0..self.stores.len()).filter(|&client| !self.is_victim(client)).collect();
        &*self.stores[survivors[number / self.stores.len() % survivors.len()]]
    }

    /// How many machines a fault strikes, of those that have a client.
    fn victim_count(&self) -> usize {
        self.machines.min(self.stores.len()).div_ceil(10)
    }

    fn is_victim(&self, client: usize) -> bool {
        client % self.machines < self.victim_count()
    }

    pub fn strike(&self, fault: WorkerFault, network: &Network) -> Result<()> {
        self.has_lost_machines.store(fault != WorkerFault::Firewall, Relaxed);
        let mut machines = 0..self.victim_count();
        match fault {
            WorkerFault::Kill => {
                let mut victims = (0..self.stores.len()).filter(|&client| self.is_victim(client));
                victims.try_for_each(|client| self.stores[client].close())
            }
            WorkerFault::Freeze => machines.try_for_each(|machine| network.cut_off_worker(machine)),
            WorkerFault::Firewall => machines.try_for_each(|machine| network.part_from_other_workers(machine)),
        }
    }
}
