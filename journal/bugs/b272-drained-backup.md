# B272: a drained disk's backup releases objects that the other disk lacks

**Found by** an independent test of the fixes for swapped disk files (model-run).

**How it shows.** Two hosts are restored from backups taken before one was drained onto the other. The drained one's file holds 50 present objects whole, and they miss, whichever starts first.
They hit again if the other disk's original returns.

**Cause.** Their only records are on the other disk, so the drained disk's copies are released.

**Failed.** Reinstating them while any disk lacked a copy. That helped only if the drained disk started last, and it lost the objects if both restores were then undone (B291). It was taken back.

**Considered.** Reinstating every copy of a present object. Its body has not been read, and a power cut can keep an entry without one, so it could displace a good copy.
A fix needs the node to verify each first, and a rule for surplus copies that keeps the original's. B346's flag gives that rule, but is not enough. The drained disk's backup lacks nothing, so it looks like any disk
that was killed before its releases came. After an ordinary power cut a torn copy would then count as lasting, and a drain would drop the good one without copying it. That was judged worse, and not built.

Nor would verifying help if the drained disk is restored while the other's original still serves. Its copies are then surplus, and only keeping every surplus copy would save them.

**Fix.** Every mount [adopts](../restored-disks.md) the copies that can stand in for one that is out of reach, once the node has verified them. Copies that are surplus at the mount are still released.

**Test.** `backups_from_before_a_drain_serve_each_object_that_they_hold_whole`, `drained_disks_backups_displace_neither_of_two_copies_on_the_originals`.
