//! The order in which a thread begins its handshakes.
//!
//! After a restart every client dials at once. If all handshakes ran side by side on a node that is short of CPU, each
//! would be half done when its client gave up and dialled again. So a thread begins only a few, and then does all the other
//! work that is ready. The newest go first, since their clients will wait longest. No handshake holds a place, so a peer that
//! stops in the middle of one delays nobody.

use std::{cell::RefCell, collections::VecDeque, io};

use tokio::{io::Interest, net::TcpStream, sync::oneshot, task::yield_now};

/// A few milliseconds of work with credentials.
const PER_ROUND: usize = 8;

thread_local! {
    /// Oldest first. Each is told whether others went ahead of it. `Some` while a task is giving out the turns.
    static WAITING: RefCell<Option<VecDeque<oneshot::Sender<bool>>>> = const { RefCell::new(None) };
}

/// Returns once the peer has spoken and it is its turn. Fails if it has hung up meanwhile.
pub(crate) async fn wait(socket: &TcpStream) -> io::Result<()> {
    socket.readable().await?;
    if turn().await && socket.ready(Interest::READABLE).await?.is_read_closed() {
        return Err(io::ErrorKind::ConnectionAborted.into());
    }
    Ok(())
}

/// Says whether it had to wait. The runtime must have only this thread.
async fn turn() -> bool {
    let (sender, turn) = oneshot::channel();
    WAITING.with_borrow_mut(|waiting| {
        if waiting.is_none() {
            tokio::spawn(give_turns());
        }
        waiting.get_or_insert_default().push_back(sender);
    });
    turn.await.unwrap_or(true)
}

async fn give_turns() {
    let mut is_late = false;
    while give_a_round(is_late) {
        is_late = true;
        // This returns only after the runtime has looked at its sockets.
        yield_now().await;
    }
}

/// False once nobody waits.
fn give_a_round(is_late: bool) -> bool {
    let Some(mut waiting) = WAITING.take().filter(|waiting| !waiting.is_empty()) else { return false };
    waiting.drain(waiting.len().saturating_sub(PER_ROUND)..).for_each(|turn| _ = turn.send(is_late));
    let timed_out = waiting.iter().take_while(|turn| turn.is_closed()).count();
    waiting.drain(..timed_out);
    WAITING.set(Some(waiting));
    true
}

#[cfg(test)]
mod tests {
    use std::{
        io::Write,
        sync::{Arc, Mutex},
    };

    use futures_util::future::join_all;
    use tokio::net::TcpListener;

    use super::*;

    /// B1308.
    #[tokio::test]
    async fn the_newest_handshakes_end_before_most_begin_and_none_begins_for_a_client_that_has_left() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (mut clients, mut sockets) = (Vec::new(), Vec::new());
        for number in 0..200 {
            let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            if number >= 100 {
                client.write_all(b"hello").unwrap();
                clients.push(client);
            } else {
                drop(client);
            }
            sockets.push(listener.accept().await.unwrap().0);
            sockets[number].readable().await.unwrap();
        }
        let begun = Arc::new(Mutex::new(Vec::new()));
        let handshakes = sockets.into_iter().enumerate().map(|(number, socket)| {
            let begun = begun.clone();
            async move {
                wait(&socket).await.ok()?;
                begun.lock().unwrap().push(number);
                yield_now().await;
                Some(begun.lock().unwrap().len())
            }
        });
        let begun_by_its_end = join_all(Vec::from_iter(handshakes.map(tokio::spawn))).await;
        let begun_by_its_end = Vec::from_iter(begun_by_its_end.into_iter().map(Result::unwrap));
        assert!(begun_by_its_end[199].is_some_and(|count| count <= 3 * PER_ROUND), "{begun_by_its_end:?}");
        assert!(begun_by_its_end.iter().map(Option::is_some).eq((0..200).map(|number| number >= 100)));
    }
}
