//! A second connection to each master, which carries no messages, and closes the moment that this process is killed.
//!
//! The kernel closes a process's sockets only after it has freed its memory, and those of thousands of clients may come first.
//! But a thread with a table of descriptors of its own closes that as it ends. See journal/noticing-a-kill.md.
//!
//! It is only a hint. Without one, a death is noticed when the link closes or falls silent.

use std::{collections::BTreeMap, convert::Infallible, io, net, os::fd::AsFd, time::Duration};

use kvkeep_net::{FrameSender, Link};
use kvkeep_protocol::Address;
use parking_lot::Mutex;
use tokio::{net::TcpStream, sync::oneshot};

use super::Frame;

/// Well within any proxy's idle timeout. Its closing would look like a death.
const STIR_EVERY: Duration = Duration::from_secs(3);

/// Makes a lifeline of a new link, and keeps it until dropped.
pub async fn hold(link: Link) -> Infallible {
    // One that was announced and could not be kept would look like a death.
    let held = link.sender.duplicate_socket().and_then(|socket| kvkeep_host::hold_open(socket.as_fd(), STIR_EVERY));
    if held.is_ok() && link.sender.send(&Frame::Lifeline) {
        link.sender.flushed().await;
    }
    drop(link);
    std::future::pending().await
}

/// Other masters' lifelines.
#[derive(Default)]
pub struct Lifelines(Mutex<BTreeMap<Address, Incoming>>);

#[derive(Default)]
struct Incoming {
    link: Option<FrameSender>,
    /// Dropping it ends the watch on the lifeline.
    watch: Option<oneshot::Sender<Infallible>>,
}

impl Lifelines {
    /// That master's messages now come on this link.
    pub fn note_link(&self, from: &Address, link: &FrameSender) {
        self.0.lock().entry(from.clone()).or_default().link = Some(link.clone());
    }

    /// Closes that master's link when its lifeline closes, unless a newer one has come.
    pub async fn watch(&self, from: &Address, lifeline: Link) -> io::Result<Infallible> {
        let mut socket = TcpStream::from_std(net::TcpStream::from(lifeline.sender.duplicate_socket()?))?;
        drop(lifeline);
        let ((watch, replaced), mut nowhere) = (oneshot::channel(), tokio::io::sink());
        self.0.lock().entry(from.clone()).or_default().watch = Some(watch);
        tracing::info!(master = %from, "a master's lifeline is open");
        tokio::select! {
            biased;
            _ = replaced => {}
            // A reset is more likely a firewall's, which has forgotten the idle connection.
            Ok(_) = tokio::io::copy(&mut socket, &mut nowhere) => {
                tracing::info!(master = %from, "a master's lifeline has closed");
                self.0.lock()[from].link.iter().for_each(FrameSender::close);
            }
        }
        Err(io::ErrorKind::UnexpectedEof.into())
    }
}
