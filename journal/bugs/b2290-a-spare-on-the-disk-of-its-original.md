# B2290: a spare was sent to the lent disk that held its original

**Found by** the simulator, in `with_no_puts_neither_reads_nor_reboots_evict_from_full_disks`, once other changes had moved its seeds. The code was the same in 0.5.0.

**Cause.** Once an object on a lent disk had a spare on a node, the lent copy no longer counted as lasting, so the next spare could be placed on that very disk.
The log refused the second copy, but the same entry's `SetSpare` marked the original. When that went as a spare, its pin had moved to the nodes and was charged to no tenant, so another tenant lost a pin.

**Fix.** A spare never goes to a disk that has a record of the object.

**Test.** The one above, which failed at seed 6. `kvkeep-sim --resting` runs its plan.
