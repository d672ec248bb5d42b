//! A whole cluster in one thread: the production master, node and client logic, consensus included, on a simulated
//! network, clock and disk. A seed decides everything, so a run replays exactly.
//!
//! A run injects faults under load, checks the promises at every step, then stops the faults and checks that service
//! returns with every object that should have survived.

mod bodies;
mod bursts;
mod clients;
mod conversations;
mod core_thread;
mod dialler;
mod false_marks;
mod faults;
mod groups;
mod hot_spares;
mod links;
mod local_cache;
mod lookups;
mod lost_host;
mod masters;
mod neighbour;
mod new_cluster;
mod nodes;
mod operator;
mod oracle;
mod partial_faults;
mod peers;
mod plan;
mod racks;
mod recovery;
mod saved_again;
mod serving;
mod speeds;
mod transfers;
mod turning_back;
mod upgrades;
mod volumes;
mod walls;
mod world;

use std::{
    collections::BTreeMap,
    panic::{self, AssertUnwindSafe},
    time::Duration,
};

use kvkeep_protocol::probe::{self, Guard};

pub use bursts::{Calls, Goodput, Loss, Spell, run_spells};
pub use conversations::{Shortage, run_conversations, run_steps};
pub use faults::Fault;
pub use hot_spares::run_hot_spares;
pub use lost_host::{LostHost, run_lost_host};
pub use oracle::{Promise, Violation};
pub use partial_faults::{PartialFault, run_partial_fault};
pub use plan::Plan;
pub use saved_again::run_saved_again;
pub use walls::{DiskChange, run_walls};

use crate::{
    groups::Groups,
    world::{World, name_hosts_in},
};

#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    pub violation: Option<Violation>,
    pub simulated: Duration,
    /// A digest of when each event ran and of every answer that a client got.
    pub trace: u64,
    /// How often each rare path ran, each fault struck and each answer was given.
    pub reached: BTreeMap<&'static str, u64>,
}

/// Runs one plan with these guards broken.
pub fn run(plan: Plan, broken: &[Guard]) -> Report {
    probe::set_broken(broken);
    let mut worlds = if plan.groups > 1 { groups::worlds(plan) } else { vec![World::new(plan)] };
    let ran = panic::catch_unwind(AssertUnwindSafe(|| match &mut worlds[..] {
        [world] => {
            world.boot();
            world.run_for(world.plan.faults_for);
            world.recover_and_audit();
        }
        worlds => Groups::new(worlds).run(),
    }));
    name_hosts_in(0, 0);
    let world = worlds.iter_mut().min_by_key(|world| world.oracle.violation.is_none()).expect("there is one");
    if let Err(panic) = ran {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        world.oracle.violate(Promise::NoCrash, text.unwrap_or("panicked").to_owned());
    }
    probe::set_broken(&[]);
    let reached = probe::take_reached();
    if reached.contains_key("master: a put with no plan evicted") {
        world.oracle.violate(Promise::NoLoss, "a put that was refused or told to wait its turn has evicted".to_owned());
    }
    Report { violation: world.oracle.violation.take(), simulated: world.now, trace: world.trace, reached }
}
