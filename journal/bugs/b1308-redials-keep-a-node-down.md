# B1308: redials kept a busy node down

**Found by** an independent stress test (model-run).

**How it showed.** A node with 0.12 of a core served 2,400 clients. A minute after its restart, it served only half of their gets.

**Cause.** It ran all handshakes side by side, also those of clients that had given up. Most were half done when they timed out, and were dialled again.

**Fix.** Each thread begins eight handshakes, the newest first, and then does all its other work. One that had to wait is skipped if its client has hung up.
A limit on the handshakes under way was not built, since paused clients could have held every place.

**Test.** `the_newest_handshakes_end_before_most_begin_and_none_begins_for_a_client_that_has_left`.

**Cost.** One more pass through the thread's scheduler for each new connection.

**Tried and dropped.** A client may drop a new session at its next probe. Sparing it for three seconds slowed the return of a path that had dropped large packets, which a story forbids.
The node now answers that ping before it begins more handshakes. The causes were found by reading, and the test shows only those.

**The tester's script,** at a third of its size (800 clients and 0.04 of a core), one run each on a busy machine:

| Gets that hit, by seconds after the restart | 10 | 20 | 30 | 40 |
|---|---|---|---|---|
| 0.4.0 | 45% | 31% | 44% | 48% |
| With the fix | 45% | 75% | 100% | |

So the clients' redials were left as they are.
