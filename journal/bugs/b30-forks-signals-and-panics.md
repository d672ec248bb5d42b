# B30: a fork, a dead socket, a timeout or a panic ended a client

**Found by** independent tests of the clients and of others' leads (model-run), and by a review of the code.

**How it showed.** A forked child's own client crashed or hung if the parent had a local cache. A child kept its killed parent's keys `BUSY`. With credentials,
a master's death killed clients with SIGPIPE. `Duration::MAX`, or one callback's panic, ended every later call.

**Cause.** `parking_lot` keeps pointers to waiting threads in one table, which a child inherits. Only disk files and the listener were closed in a child, and a
disk file only once it had been registered. TLS wrote with `writev`. Rust's timeouts had no cap, and callbacks ran unguarded on the client's threads.

**Fix.** The client uses only the standard library's locks. Every connection is closed in a child, and a disk file is opened again if a fork came during its opening.
All writes use `MSG_NOSIGNAL`. Timeouts are capped at ten years, and a callback's panic is caught.

**Tests.** `test_the_client_links_no_lock_that_a_fork_breaks`, `test_a_forked_child_keeps_no_connection_of_its_parent`,
`a_fork_during_the_opening_does_not_share_the_lock`, `a_write_to_a_dead_socket_raises_no_signal`, and `cli/tests/processes/callers.rs`.
`test_forked_children_have_local_caches_of_their_own` passed on the old build too, since the crash depends on addresses.

**Cost.** A forked child reads a table of 128 KiB.

**The second fix.** A fork between a socket's making and its marking left that socket open in the child. It had been put at microseconds, but beside 400 arriving connections 17 of 159 children kept one:
an accepted socket was marked only on another thread. A socket is now marked as it is made or accepted. If a fork came in between, a dial makes another, and an accepted one is shut down, so its peer dials again.
`no_fork_during_a_dial_keeps_the_connection` and `test_a_forked_child_keeps_no_connection_that_was_arriving` show it. Dials and accepts now wait for a fork that is under way.

**Not tested.** A fork just as the parent closes a connection, and the review's concern about direct I/O on the heap during a fork.
