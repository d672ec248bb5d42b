# A drain used up its target machine's ports

**Found by.** An independent test of the core (model-run).

**How it showed.** After 28,000 copies in a minute a drain stood still, and a new worker on the receiving machine could not reach the
draining node. `status` raised `copies_stuck` and a false `disk_unreachable`.

**Cause.** A node dialled a connection for each object that it copied, and closed it first. Each then held a port for a minute.

**Fix.** Copies share connections. A node keeps up to 16 idle ones, until no order has come for 10 s. One that has broken while
idle is replaced, and the copy goes on.

**Test.** `copies_share_a_connection_and_replace_it_once_it_is_closed`.

**Cost.** Up to 16 more descriptors. A source that falls silent is given up after 4 s instead of 2, once for each idle connection to it.
