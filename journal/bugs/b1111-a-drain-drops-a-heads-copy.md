# B1111: a drain dropped a shared head's second copy

**Found by** an independent test of the nodes (model-run).

**How it showed.** After one drain, the loss of one rack cut every prompt, also those that lay in other racks.

**Cause.** Nobody had asked for that copy, so on a draining disk it was surplus.

**Fix.** A draining copy that gives a sole copy its second rack is moved, within its own rack if that has room. It is dropped only if no disk outside the first rack can take it or is about to open.

**Test.** `a_drain_moves_a_shared_heads_copy_unless_no_second_rack_is_left`.

**Cost.** The drain copies those heads too.
