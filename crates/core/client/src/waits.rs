//! Where a load's time went. Each moment counts toward whatever the first of its missing bytes was then waiting for.

use std::{
    mem,
    ops::{AddAssign, Index},
    time::Duration,
};

use kvkeep_protocol::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// For a master's answer, or for a block that is being saved or whose disk is opening.
    Lookup,
    /// For the local cache, which may itself wait for another worker's fetch.
    LocalCache,
    /// Behind the client's more urgent reads.
    ClientQueue,
    /// From the request to the first chunk. It holds the round trip, the node's queue and its drive.
    NodeQueue,
    /// From the first chunk to the last.
    NodeLink,
    PeerQueue,
    PeerLink,
}

impl Wait {
    pub const ALL: [Self; 7] = [
        Self::Lookup,
        Self::LocalCache,
        Self::ClientQueue,
        Self::NodeQueue,
        Self::NodeLink,
        Self::PeerQueue,
        Self::PeerLink,
    ];
}

/// The time for each [`Wait`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waits([Duration; Wait::ALL.len()]);

impl Index<Wait> for Waits {
    type Output = Duration;

    fn index(&self, wait: Wait) -> &Duration {
        &self.0[wait as usize]
    }
}

impl FromIterator<(Wait, Duration)> for Waits {
    fn from_iter<I: IntoIterator<Item = (Wait, Duration)>>(times: I) -> Self {
        let mut waits = Self::default();
        times.into_iter().for_each(|(wait, time)| waits.0[wait as usize] += time);
        waits
    }
}

impl AddAssign for Waits {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, time)| *sum += time);
    }
}

#[derive(Default)]
pub(crate) struct Stopwatch {
    pub waits: Waits,
    running: Option<(Wait, Time)>,
}

impl Stopwatch {
    /// From now on the load waits for this.
    pub fn switch(&mut self, now: Time, wait: Option<Wait>) {
        if let Some((ended, since)) = mem::replace(&mut self.running, wait.map(|wait| (wait, now))) {
            self.waits.0[ended as usize] += now - since;
        }
    }
}
