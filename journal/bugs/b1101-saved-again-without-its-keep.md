# B1101: saving a hidden block again weakened its keep or ended its pin

**Found by** independent tests of runs and of clients' records (model-run).

**How it showed.** A node restarted, and a worker saved what it could not load. A pin was lost, a kept prompt moved to the worker's lent disk, or two copies became one.

**Cause.** The new put replaces the hidden object. It took over only a keep's end, and only after it had been placed as a plain put.

**Fix.** `pinning/terms.rs` works out what a put inherits before it is planned: the keep, the pin, the number of copies, and a place on a node. It writes as many copies as there are open hosts for,
and repair makes the rest. A pinned object that is short of a copy is now repaired as a kept one is.

A put that can't take all of that over is declined. For a pin that holds only until its disks have been dormant for five minutes. Declining for longer would leave a busy prompt uncached, and never declining
would lose pins at their bound in every restart.

**Tests.** The stories in `saved_again.rs`. With `--save-again` the simulator's clients save what they could not load, and its oracle catches each of the three losses when that guard is broken.

**Cost.** A plain save may write more copies than it asked for. At the bound, a save of a part of a hidden pinned run is declined until the disk returns.
