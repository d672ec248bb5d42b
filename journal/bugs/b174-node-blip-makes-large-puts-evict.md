# B174: a node's pause made large puts evict from half-empty disks

**Found by** an independent test of moves within a disk (model-run).

**How it showed.** A node paused for 1.5 s while it joined small holes. For 10 s after, large puts evicted.

**Cause.** The moves of B16's fix belonged to the cluster: one round at a time, for no put in particular, and a rest for all disks after any round that moved nothing.
That also caused B178 and B179.

**Fix.** A disk clears windows for one waiting put, for as long as that put's claim lasts, and keeps them for it. A disk rests only after 3 s of rounds that moved nothing while it
could be written, and then the put tries the other disks before it evicts. A plan that is impossible for one put counts against no other.

The same mistake elsewhere: a put under way made its windows look the emptiest, and then no plan was found. A put whose first disk had pins in every window was declined, though another could evict.

**Tests.** `a_node_that_pauses_or_restarts_while_it_moves_objects_evicts_nothing`, `a_node_that_can_move_nothing_leaves_large_puts_to_the_others_or_else_evicts`,
`a_put_under_way_does_not_pass_for_empty_windows`, `a_large_put_evicts_on_another_disk_if_pins_are_all_over_the_first`.

**Cost.** If a node really can't copy from itself, a large put waits 3 s before it goes on. During a roll call it waits for the call's end.

**Considered.** Counting every failed order. A node that has just woken refuses new orders until its old ones have ended, so that would still evict.
