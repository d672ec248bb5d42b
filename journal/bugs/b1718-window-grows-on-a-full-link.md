# B1718: the log's window grew on a full link

**Found by** `the_queue_before_a_lagging_standby_drains_under_a_flood_of_puts`, which is also its test, after small changes to the masters' messages.

**How it showed.** A poll would have waited 1.6 s behind a link that one piece of the log fills for under a second.

**Cause.** By reading, a heartbeat that is sent just as a lone piece arrives does not queue, and one such heartbeat doubled the window.

**Fix.** A window of one piece grows only if no heartbeat has queued since it was last set.
