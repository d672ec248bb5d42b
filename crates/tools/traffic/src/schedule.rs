//! When each line of a trace is due. Sessions run side by side, wherever their lines stand in the file.

use std::{collections::HashMap, sync::Arc, time::Duration};

use crate::Request;

/// One line of a trace.
pub(crate) struct Turn {
    /// From the start of the trace.
    pub stamp: Option<Duration>,
    pub session: Option<u64>,
    /// After the session's previous turn. It counts only if there is no stamp.
    pub delay: Duration,
    pub blocks: Vec<u64>,
    pub tenant: Option<Arc<str>>,
    pub block_bytes: Option<u32>,
}

/// A turn is due at its stamp, or else after the line before it in its session. A session
/// without a stamp begins at the start. All of a tenant's lines that name no session count as one.
pub(crate) fn schedule(turns: Vec<Turn>) -> Vec<Request> {
    let (mut last_due, mut turns_taken) = (HashMap::<_, Duration>::new(), HashMap::<_, u64>::new());
    let mut numbered = Vec::with_capacity(turns.len());
    for Turn { stamp, session, delay, blocks, tenant, block_bytes } in turns {
        let due = last_due.entry((tenant.clone(), session)).or_default();
        let at = stamp.unwrap_or(due.saturating_add(delay));
        *due = at;
        // Lines that name no session keep the file's order among themselves, whatever their tenants.
        let taken = turns_taken.entry(session.map(|session| (tenant.clone(), session))).or_default();
        *taken += 1;
        // Where no session is named, the first block is a system prompt, and the second mostly one user's own.
        let session = session.or(blocks.iter().take(2).next_back().copied()).unwrap_or(0);
        numbered.push((*taken, Request { at, blocks, tenant, block_bytes, session }));
    }
    // Of the turns that are due together, every session's first comes before any second.
    numbered.sort_by_key(|(turn, request)| (request.at, *turn));
    numbered.into_iter().map(|(_, request)| request).collect()
}
