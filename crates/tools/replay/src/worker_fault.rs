//! The faults that strike a tenth of the worker machines, whose local caches the other workers may be reading from.

use anyhow::Result;
use kvkeep_cluster::Network;

use crate::clients::Clients;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WorkerFault {
    /// Their clients close, so their ports refuse connections. The others take their requests
    Kill,
    /// Every packet to or from them is lost. The others take their requests
    Freeze,
    /// Every packet between them and another worker is lost. They go on with their requests
    Firewall,
}

impl WorkerFault {
    pub fn strike(self, clients: &Clients, network: &Network) -> Result<()> {
        let mut machines = 0..clients.machines().div_ceil(10);
        machines.clone().for_each(|machine| clients.set_away(machine, self != Self::Firewall));
        machines.try_for_each(|machine| match self {
            Self::Kill => clients.close(machine),
            Self::Freeze => network.cut_off_worker(machine),
            Self::Firewall => network.part_from_other_workers(machine),
        })
    }
}
