//! One namespace: its state, and what has been heard from its node.

use kvkeep_catalog::Mounted;
use kvkeep_protocol::{
    Address, ConnectionId, ExtentGeneration, NamespaceId, Time, admin::NamespaceState, mount::Health,
};

use crate::{Serving, rebuild::Occupancy, releases::Releases};

pub(crate) enum State {
    /// No record can be added in quarantine: every grant from before it is of another epoch or mount. Its
    /// occupancy is unknown until its report is in the log.
    Quarantined(Option<Occupancy>),
    Serving(Serving),
    Dormant,
}

/// The table lends it out only to be read.
pub struct Namespace {
    pub id: NamespaceId,
    /// The connection that the current instance last mounted on, while it stays open.
    pub link: Option<ConnectionId>,
    /// The first and the last of the writes that its mount left for its report to prove.
    pub unproven: Option<(ExtentGeneration, ExtentGeneration)>,
    pub heard: Time,
    /// Its link has closed, or its heartbeats have stopped.
    pub silent: bool,
    pub health: Health,
    /// When it last entered quarantine.
    pub since: Time,
    pub(crate) state: State,
    pub(crate) address: Address,
    pub is_lent: bool,
    pub(crate) releases: Releases,
}

/// How a namespace's records look to a client.
pub enum Visibility<'a> {
    Visible(&'a Serving),
    Soon,
    Hidden,
}

impl Namespace {
    pub(crate) fn new(now: Time, mounted: &Mounted) -> Self {
        Self {
            id: mounted.id,
            link: None,
            unproven: None,
            heard: now,
            silent: mounted.is_dormant(),
            health: Health::Good,
            since: now,
            state: if mounted.is_dormant() { State::Dormant } else { State::Quarantined(None) },
            address: mounted.disk.address.clone(),
            is_lent: mounted.owner.is_some(),
            releases: Releases::new(mounted.disk.geometry),
        }
    }

    pub fn state(&self) -> NamespaceState {
        match self.state {
            State::Quarantined(_) => NamespaceState::Quarantined,
            State::Serving(_) => NamespaceState::Open,
            State::Dormant => NamespaceState::Dormant,
        }
    }

    /// Whether or not its node answers.
    pub fn serving(&self) -> Option<&Serving> {
        if let State::Serving(serving) = &self.state { Some(serving) } else { None }
    }

    #[inline]
    pub fn visibility(&self) -> Visibility<'_> {
        match (&self.state, self.health) {
            _ if self.silent => Visibility::Hidden,
            (State::Serving(serving), Health::Good | Health::ReadOnly | Health::Behind) => Visibility::Visible(serving),
            // A disk that can't write can't persist a fence either.
            (State::Quarantined(_), Health::Good | Health::Behind) => Visibility::Soon,
            _ => Visibility::Hidden,
        }
    }

    pub fn writable(&self, mounted: &Mounted) -> Option<&Serving> {
        self.writable_or_draining().filter(|_| !mounted.draining)
    }

    pub fn writable_or_draining(&self) -> Option<&Serving> {
        match self.visibility() {
            Visibility::Visible(serving) if self.health == Health::Good => Some(serving),
            _ => None,
        }
    }
}
