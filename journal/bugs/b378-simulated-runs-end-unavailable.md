# B378: three simulated runs end with calls that are `UNAVAILABLE`

**Found by** long runs of the simulator (model-run) at d9104f2: two of 100,000 seeds, and one of 100,000 with `--turn-back`. None had a wrong value.
All three were traced on 6b3d1a5, before any change could move them.

## Seeds 446187, and 421659 with `--turn-back`: the product was wrong

The audit's last put timed out. In both, a disk had died for good and the others were full. Every reserve got `Later` for over 4 s, and nothing was evicted.
In 446187 the first eviction came only after the dead disk had turned dormant, and the client's next try would have come after its deadline.

Placement waited for the room of a silent disk, so that a node's blip would evict nothing (B174). That wait lasted for the whole lease of 10 s, which is twice a put's
default deadline. So one dead node with free room stopped all puts for 10 s.

A put now waits for absent room for half of its time, and then evicts elsewhere ([room](../room.md)). The test is `a_put_waits_for_a_dead_nodes_room_for_only_half_of_its_time`.

## Seed 473463: the audit was wrong

Six gets were `Offline`, which the audit reported as a loss. A trial read of an unreadable index block took 273 ms to fail. A drive rests for twenty times as long as a
failed trial took, so the next was due after the audit's gets, which came 3 s after the drive had mended. The earlier guess, that the node kept mounting again, named a symptom.

The rest is intended: it keeps a slow bad sector from taking the drive's time (B99). So the audit now waits until no node says that it is resting, within its usual 20 s,
and then demands the same hits. With only that change the seed passed.

A review (model-run) found this slightly less strict: the audit takes the node's word for the rest, and so would miss one that is somewhat too long.
The rest's length is checked by the node's own test, `a_slow_bad_sector_holds_up_no_write_and_takes_little_of_the_drives_time`.
