//! On a standby: gathers its clients' requests, and sends them to the primary together.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use kvkeep_protocol::{Address, frame, relay::RelayedRequest};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

use crate::peers::{Frame, MAX_RELAYED_BYTES, Peers};

/// The first request after a lull leaves at once. Then the primary gets a packet or so each period, however many clients send.
const PERIOD: Duration = Duration::from_millis(1);

pub struct Relay {
    peers: Arc<Peers>,
    /// Encoded frames, by the master that their clients take for the primary.
    gathered: Mutex<BTreeMap<Address, Vec<u8>>>,
    has_work: Notify,
}

impl Relay {
    pub fn new(peers: Arc<Peers>) -> Arc<Self> {
        Arc::new(Self { peers, gathered: Mutex::default(), has_work: Notify::new() })
    }

    /// Drops the request if there is no room for it. Its client then sends it straight to the primary.
    pub fn pass_on(&self, primary: Address, request: RelayedRequest) {
        if self.peers.knows(&primary) {
            let mut gathered = self.gathered.lock();
            let frames = gathered.entry(primary).or_default();
            if frames.len() < MAX_RELAYED_BYTES {
                frame::encode(&Frame::Request(request), frames);
            }
            self.has_work.notify_one();
        }
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            self.has_work.notified().await;
            let gathered = mem::take(&mut *self.gathered.lock());
            for (primary, frames) in gathered {
                self.peers.send_relayed(&primary, &frames);
            }
            sleep(PERIOD).await;
        }
    }
}
