# Fuzzing the primary

**Chosen:** a script of steps against one real master with bodiless disks, and a judge that applies the log a second time.

## The problem

A reserve could panic the primary, and a client could make any disk evict by calling it its own. The simulator's clients are honest, and its
prefixes were too short to leave their first node. The hostile test on real processes sent nonsense, but nothing was forgotten beside it, and
its disks had room to spare.

| Option | Outcome |
|---|---|
| Liars in the simulator | Not built. It moves every byte, so blocks of 64 MiB are out of reach, and each excuse in its oracle would need a twin |
| Mutated frames | We had that. Few mutations name a live reservation |
| **Steps that look at the state** | A liar sends others' messages again, and names real copies with every id right. Each 8 bytes of input seed one step, so libFuzzer can splice scripts |

1,000 scripts of 511 steps take about 4 s on six cores of a loaded machine, and save some 55,000 objects. Under libFuzzer it has had only 268 runs.

## What it found

| Fault | Scripts that failed |
|---|---|
| A mount's owner was checked before the log and not after. A tenant that raced a node's mount of an unknown disk, with the same instance id, got the key to its grants | 15 of 1,000 |
| A put's claim on a disk outlived the disk, and declining that put panicked the primary | 8 of 20,000 |
| At the record limit with every victim protected, the primary and the policy's thread asked each other without end | 1 of 20,000 |
| A tenant whose lender claimed lost history could have no copy made. Nodes copied its objects again and again, and a drain never ended | 11 of 4,000 |

Reading beside it found two more. Any disk's `Pong` could answer another's ping, and one tenant could mount all 65,536 disks.

## What we got wrong

The first version passed with the check of a client's own disk removed, which was the very fault that it was built for. It gave the cluster two
huge disks, so that no eviction could be justified. Placement then sent nearly everything there, and the small disks held nothing to evict. Now
half of the saves avoid the huge disks, and 12 of 1,000 scripts notice. With the check of a message's link removed, 403 do.

The simulator now saves prefixes of up to 20 blocks, which go on to a second node some 500 times in 300 seeds. The first such run found a
client of an idle cluster holding its lookups back past their deadlines.

## What it excuses

- A node may mount any node's disk, since drives move between machines. A node's word that history was lost is believed.
- A client that says it can't reach the empty disks may evict on the full ones, up to what it saves. An honest one needs that.
- Advice to the eviction policy goes by key digest alone. A tenant that knows another's keys can change how they rank. The judge does not look at ranks.
- There is one master, so it covers no standby's answers.

## Two short cuts that compiled

`end_hold(.., false)` freed a recorded range. A grant is now a `Hold` that can't be copied. Proposing it consumes it, and is the only way to get the
`Place` that a command needs. From then on only the catalog's `Verdict` ends it. Asking the catalog at run time whether the range is recorded would have
cost a tree lookup for each put, and missed a commit that is still in the log. A hold also resolves its own disk against the catalog, which mends the panic.

`begin_rebuild` took any catalog. A wrapper type would have changed nothing, since whoever can call it can build one. It now takes none. The
table freezes each disk's records at the promotion, or gets them with the change that confirms a report. So the freezing for all disks comes before a new primary
announces itself, and not as each fence is answered. That is one page in 511 records, and we did not time it at 60 million. A table built whole from the wrong catalog
still compiles, so each allocation also asserts that free and recorded bytes fit the disk.
