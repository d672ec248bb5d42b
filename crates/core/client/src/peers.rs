//! What the client knows of its peers: the other workers whose local caches it may read from.
//!
//! A peer only ever saves a node some work, so the client risks little on one. A peer that fails costs one short wait.
//! It is then passed over for a while, and after that until it has answered a ping, which no read waits for.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{Address, RackId, Time, data::Holder, probe};

use crate::{Effect, nodes::Nodes};

/// How long a peer is passed over after one failure. That doubles with each further failure in a row.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);
/// A fleet has thousands of peers, so a session with one is closed when it has gone unused for this long.
const IDLE_AFTER: Duration = Duration::from_secs(10);
/// After this many new peers in a row have failed, new peers must answer a ping first. Otherwise a firewall between
/// all workers would cost one wait for each of them.
const MOST_FAILED_STRANGERS: u32 = 3;
/// Far more than a rack holds. Each referral names its near ones again.
const MOST_NEAR: usize = 4096;

#[derive(Default)]
pub(crate) struct Peers {
    /// Where this client serves its own local cache.
    pub own_address: Option<Address>,
    /// Those that have been named as standing in this client's rack.
    near: BTreeSet<Address>,
    known: BTreeMap<Address, Peer>,
    failed_strangers: u32,
    next_tidying: Time,
}

#[derive(Default)]
struct Peer {
    has_answered: bool,
    /// In a row.
    failures: u32,
    /// While it is passed over: when it may next be pinged.
    passed_over: Option<Time>,
    last_used: Time,
    has_session: bool,
}

impl Peer {
    fn pass_over(&mut self, now: Time) {
        let pause = FIRST_PAUSE * 2u32.pow(self.failures.min(16));
        self.passed_over = Some(now + pause.min(LONGEST_PAUSE));
        self.failures += 1;
    }
}

impl Peers {
    pub fn note_rack(&mut self, Holder { address, rack }: Holder, own: RackId) -> Address {
        if !rack.is_near(own) {
            self.near.remove(&address);
        } else if self.near.insert(address.clone()) && self.near.len() > MOST_NEAR {
            self.near = BTreeSet::from([address.clone()]);
        }
        address
    }

    pub fn is_near(&self, address: &Address) -> bool {
        self.near.contains(address)
    }

    /// Whether a peer may be asked for an object now.
    pub fn is_usable(&self, address: &Address) -> bool {
        match self.known.get(address) {
            Some(peer) => peer.passed_over.is_none(),
            None => self.failed_strangers < MOST_FAILED_STRANGERS && Some(address) != self.own_address.as_ref(),
        }
    }

    pub fn has_session(&self, address: &Address) -> bool {
        self.known.get(address).is_some_and(|peer| peer.has_session)
    }

    /// A node has named this peer. If it is passed over and its pause has ended, it gets a chance to show that it is there.
    pub fn named(&mut self, now: Time, address: &Address, out: &mut Vec<Effect>) {
        if self.is_usable(address) || Some(address) == self.own_address.as_ref() {
            return;
        }
        let peer = self.known.entry(address.clone()).or_default();
        if peer.passed_over.is_none_or(|until| until <= now) {
            peer.pass_over(now);
            peer.last_used = now;
            peer.has_session = true;
            out.push(Effect::Ping(address.clone()));
        }
    }

    pub fn asking(&mut self, now: Time, address: &Address) {
        let peer = self.known.entry(address.clone()).or_default();
        peer.last_used = now;
        peer.has_session = true;
    }

    /// It has answered a ping or a read, whatever it said.
    pub fn answered(&mut self, address: &Address) {
        let Some(peer) = self.known.get_mut(address) else { return };
        if !std::mem::replace(&mut peer.has_answered, true) {
            self.failed_strangers = 0;
        }
    }

    pub fn ponged(&mut self, address: &Address) {
        self.answered(address);
        self.known.entry(address.clone()).and_modify(|peer| peer.passed_over = None);
    }

    /// It has sent a whole object in time.
    pub fn served(&mut self, address: &Address) {
        self.answered(address);
        self.known.entry(address.clone()).and_modify(|peer| peer.failures = 0);
    }

    /// It is dead, slow or out of reach. All the reads that it then had share that one fault.
    pub fn failed(&mut self, now: Time, address: &Address) {
        let Some(peer) = self.known.get_mut(address).filter(|peer| peer.passed_over.is_none()) else { return };
        probe::reached("client: passed over a peer");
        metrics::counter!("kvkeep_client_failed_peers_total").increment(1);
        peer.pass_over(now);
        self.failed_strangers += u32::from(!peer.has_answered);
    }

    /// Closes idle sessions, and forgets the peers that there is nothing to remember about.
    pub fn tidy(&mut self, now: Time, nodes: &mut Nodes, out: &mut Vec<Effect>) {
        if now < self.next_tidying {
            return;
        }
        self.next_tidying = now + IDLE_AFTER;
        self.known.retain(|address, peer| {
            if now - peer.last_used < IDLE_AFTER {
                return true;
            }
            if peer.has_session && nodes.forget_if_idle(address) {
                peer.has_session = false;
                out.push(Effect::Disconnect(address.clone()));
            }
            peer.has_session || peer.passed_over.is_some_and(|until| now - until < LONGEST_PAUSE)
        });
    }
}
