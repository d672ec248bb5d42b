//! When each line of a trace is due. Sessions run side by side, wherever their lines stand in the file.

use std::{collections::HashMap, time::Duration};

use crate::Request;

/// One line of a trace.
pub(crate) struct Turn {
    /// From the start of the trace.
    pub stamp: Option<Duration>,
    pub session: Option<u64>,
    /// After the session's previous turn. It counts only if there is no stamp.
    pub delay: Duration,
    pub blocks: Vec<u64>,
}

#[derive(Default)]
struct Progress {
    last_due: Duration,
    turns: u64,
}

/// A session's turns keep their order: one that is stamped earlier than the one before it is due with that one. A session
/// without a stamp begins at the start. All lines that name no session count as one.
pub(crate) fn schedule(turns: Vec<Turn>) -> Vec<Request> {
    let mut sessions: HashMap<Option<u64>, Progress> = HashMap::new();
    let mut numbered = Vec::with_capacity(turns.len());
    for Turn { stamp, session, delay, blocks } in turns {
        let progress = sessions.entry(session).or_default();
        let at = stamp.unwrap_or(progress.last_due.saturating_add(delay)).max(progress.last_due);
        progress.last_due = at;
        progress.turns += 1;
        // Where no session is named, the first block is a system prompt, and the second mostly one user's own.
        let session = session.or(blocks.iter().take(2).next_back().copied()).unwrap_or(0);
        numbered.push((progress.turns, Request { at, blocks, tenant: 0, session }));
    }
    // Of the turns that are due together, every session's first comes before any second.
    numbered.sort_by_key(|(turn, request)| (request.at, *turn));
    numbered.into_iter().map(|(_, request)| request).collect()
}
