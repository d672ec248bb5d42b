//! Dials a session's lanes, and tells the machine what comes of them.

use std::{io::ErrorKind, sync::Arc, time::Duration};

use kvkeep_client_core::Sign;
use kvkeep_net::Lane;
use rustix::io::Errno;
use tokio::time::sleep;

use super::{Driver, State};
use crate::transport::{Event, Session};

/// A lane whose address does not answer tries it again after this long at first, and twice as long each time up to the second.
const REDIAL_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(8)];

impl Driver {
    pub(super) fn dial(self: &Arc<Self>, session: Arc<Session>, number: u8) {
        let driver = self.clone();
        self.threads.spawn(async move { session.closed.run_until_cancelled(driver.run_lane(&session, number)).await });
    }

    /// Lane 0 takes any address that answers. A further lane waits for its own, so that a link is used again once it is mended.
    async fn open_lane(self: &Arc<Self>, session: &Session, number: u8) -> Result<Lane, kvkeep_net::Error> {
        let (endpoint, addresses) = (self.endpoint.for_all_groups(), session.addresses_for(number).await?);
        let mut pause = REDIAL_PAUSES[0];
        while number > 0 && session.address_count() > 1 {
            match endpoint.connect_data_at(&addresses[..1], self.tenant, || ()).await {
                // The link works, and the node does not listen on it.
                Err(kvkeep_net::Error::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => break,
                Err(kvkeep_net::Error::Io(_)) => sleep(pause).await,
                answered => return answered,
            }
            pause = (2 * pause).min(REDIAL_PAUSES[1]);
        }
        let on_accepted = || {
            if number == 0 {
                self.on_session(session, |state| state.machine.accepted_by(&session.node));
            }
        };
        endpoint.connect_data_at(&addresses, self.tenant, on_accepted).await
    }

    /// A session goes on without a further lane that fails to open. Any that breaks may have lost chunks, and ends it.
    async fn run_lane(self: &Arc<Self>, session: &Session, number: u8) {
        let node = &session.node;
        let was_open = match Box::pin(self.open_lane(session, number)).await {
            Ok(lane) => {
                self.on_session(session, |state| state.machine.heard(node, Sign::Bytes));
                let on_event = |event| match event {
                    Event::Ended(id, outcome) => self.transferred(id, outcome),
                    Event::Flowing(id) => self.on_session(session, |state| state.machine.flowing(self.now(), id)),
                    Event::Queued(id, backlog) => {
                        self.on_session(session, |state| state.machine.queued(self.now(), id, backlog))
                    }
                    Event::Referred(id, backlog, peers) => {
                        self.on_session(session, |state| state.machine.referred(self.now(), id, backlog, peers))
                    }
                    Event::Ponged => self.on_session(session, |state| state.machine.heard(node, Sign::Pong)),
                };
                let Err(error) = session.run(lane, number, &on_event).await;
                tracing::debug!(%node, %error, "a connection to a node ended");
                true
            }
            Err(_) if number > 0 => return,
            // The process is out of descriptors, which is no fault of the node's.
            Err(kvkeep_net::Error::Io(error)) if Errno::from_io_error(&error) == Some(Errno::MFILE) => {
                self.lock().sessions.close_idle();
                true
            }
            Err(error) => {
                tracing::debug!(%node, %error, "could not reach a node");
                if let kvkeep_net::Error::Rejected(kvkeep_net::Rejection::Credential(_)) = error {
                    self.on_session(session, |state| state.machine.shut_out_by(node));
                }
                false
            }
        };
        self.on_session(session, |state| {
            state.sessions.close(node);
            state.note_progress(self.now());
            state.machine.disconnected(self.now(), node, was_open);
        });
    }

    /// Does nothing if the session has been closed, since another may have taken its place.
    fn on_session(self: &Arc<Self>, session: &Session, event: impl FnOnce(&mut State)) {
        let mut state = self.lock();
        if !session.closed.is_cancelled() {
            event(&mut state);
            self.carry_out(state);
        }
    }
}
