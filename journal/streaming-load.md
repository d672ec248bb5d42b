# What does one lookup allow a streaming load?

**Chosen:** the load is one call, from `open_load` until it is closed or its deadline comes. Its reads are separate calls of the client's machine, which share a small handle.

## The problem

Since [K8](bugs/k08-held-location-gave-a-removed-value.md), each `read_prefix` looked its keys up again, so an engine's load of 20 batches made 21 lookups.
The batches also knew nothing of each other. One that ended short left those behind it running. And a batch set its time to return the head only once a block of its own had come,
so a head that ended exactly with a batch waited for the end of the whole load, and was late. That was found by reading, and has a story now.

## What it may give

| Option | Verdict |
|---|---|
| Look up for each batch, beside the read in place of before it | It saves the round trip, but not the masters' work, which limits a fleet |
| A lease on the lookup, which a remove waits out | Every remove would wait, and safety would rest on a clock |
| One call. A remove that is confirmed meanwhile is concurrent with it, as with `load_prefix` | Chosen |

A handle can be held, though, and with a long timeout that would be K8 again. So a load looks up again once it has had no read under way for a second, once its own
client has ended a remove or heard of a purge, and in any other client. The second is no promise, since the call has not ended. It only keeps a forgotten handle from being a surprise.
`locate_prefix` and `read_prefix` keep their stricter meaning.

## How it is built

| Option | Verdict |
|---|---|
| One call of the machine, which is fed buffers and reports as it goes | Not built. The driver, the queue, asyncio and C all take a call to have its buffers at the start and one completion |
| A call for each batch, with a table of streams in the machine | A load that is never closed would stay in the table until its deadline, which may be years away |
| A call for each batch, with a shared handle | Chosen. The handle has the first gap, the reads under way and the state of the lookup, and goes with its last owner |

Only the first read under way decides whether to return the head. The simulator's oracle judges a stream by its own clock and count of removes, and catches a client that trusts a held one.
