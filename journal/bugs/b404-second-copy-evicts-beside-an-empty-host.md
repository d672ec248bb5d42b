# B404: a put with several copies evicted while one host had room

**Found by** an independent test of the core (model-run).

**How it showed.** An empty host joined two that were 90% full. Objects with two copies then evicted 13 of 317, and left the hosts 100, 100 and 30% full.

**Cause.** A put gives a host only one of its copies, and nothing moved copies between hosts.

**Fix.** If one rack, or one host with no label, has more of the free room than such puts could use, disks that are over 80% full move copies to it in the background.
Audits find those copies. The moves take only free room, and have four places of their own, so they hold up no repair.

**Test.** `puts_of_several_copies_evict_nothing_after_one_empty_host_has_joined`, and the rest of `stories/copies/evening.rs`.

**Cost.** One copy across the network for each that moves, and an audit at most every five seconds while copies go on moving.

**What is left.** Puts can outrun the moves. Objects with one copy are not moved, since they lie with their prefix.
Once the roomy host has a copy of every object, [no placement](../room.md#room-on-too-few-hosts-b404) can use its room.

**What failed.** The first version looked up a roomy disk that had been forgotten since the last census, which stopped the primary. The fuzzer's `primary` test shows that.

**With one copy** it does not show on real processes. An empty host joined two that were 90% full, and puts took the three to about 90%. Nothing was evicted, with lone puts, growing prompts, or growing prompts in racks.
