# Trying the rules for room on real processes

This test was model-run, by a tester who wrote none of [the tree](one-tree.md), [whole subtrees](whole-subtrees.md), [the reserve](reserve.md) or [the repairs' queue](repairs-before-drains.md).
It used three masters, three to five nodes of 16 to 96 MiB, the Python client and the commands, and compared every byte that it read. Each scene ran once or twice on a very busy machine, so only counts are given.

No read gave a wrong byte, no server crashed, and no kept object was lost.

## What was found

| Bug | The promise | What happened |
|---|---|---|
| [B2300](bugs/b2300-a-pin-makes-no-reserve.md) | A pinned object regains its copies when a host's lease ends | Pins on full, idle disks made no reserve. A second fault hid 6 of 120 |
| [B2301](bugs/b2301-damaged-objects-count-as-a-copy-short.md) | `copies_short` ends by itself | It counted damaged objects, even after they were purged |
| [B2302](bugs/b2302-stand-ins-shrink-every-share.md) | A reboot changes no tenant's share | Two idle tenants within their quotas lost 26 of 310 objects |

## What held

| The promise | The scene | The outcome |
|---|---|---|
| Kept and pinned objects regain their copies, and a reboot evicts nothing | Full disks with 110 such objects, on uneven hosts and on two racks. Three nodes went in turn: with a failover, with a restart of all masters from snapshots, and alone. Then a second node stopped | All 110 hit each time, and nothing was evicted |
| No prompt is cut, and no save is `SAVED` behind a gap | Eight writers saved branching prompts in steps, packed and not, beside puts of 8 to 20 MB. The second run had two copies, a failover, a restart from snapshots and a reboot | 19,141 blocks were saved, and none lay behind a gap. All 30 large puts were saved and hit |
| A save behind an evicted head is declined, but not for good | The head was evicted between two steps, with and without a failover | Both later steps were `DECLINED`. Saved again from its start, the prompt loaded whole |
| A drain loses no kept object | A slow drain of a full cluster, with another node killed and a failover | All 60 hit, even with three of five nodes down |
| Lenders cut no prompt, and cost other tenants nothing | Two lenders beside one node and beside three, at a quota. One left and returned | No gap, and every kept block and every object of the other tenant hit |
| A full cluster rolls from 0.5.0 and back | Keeps and chains, with clients of both releases and a reboot before the way back. Then `upgrade finish`, and a restart from snapshots | No restart evicted or lost anything. Up to 4 blocks of 0.5.0's prompts lay behind a gap, and none once they had been loaded and the cache had turned |
| A damaged last copy misses, and holds nothing up | Every copy of lone, packed, chained, pinned and kept objects was overwritten | All missed, also after restarts. Puts, removes, a drain and a purge worked, and a keep behind a damaged block was declined |

## Seen, and left as it is

- A drain of full disks stopped with 24 objects left while the killed node was dormant, since that node had room. The manual says so, and `status` listed `copies_stuck`.
- A put of 12 MB on disks of 32 MiB was `DECLINED` each time, while other tenants within their quotas held over half of each disk. It evicted nothing, and 0.5.0 does the same.
- `last_cause()` gives no reason for a `DECLINED` save that has no `keep`. So a caller can't tell an evicted head from a lack of room.
- A full cluster that comes from 0.5.0 has no reserve until its next puts, keeps or pins.

## The recorder

A run of `shares` with seed 2301 gave 1,805,043 answers under 203 faults, and checked 25,974 chains. Its three flags were saves whose commit's answer was lost when the primary was cut off.
The checker was meant to allow that, but looked for a message that the client no longer gives. It now looks for the present one, and another tester's run confirmed the cause.

An earlier run of `history` flagged one save as needlessly declined. Its tenant was at its quota, and the next load of that prompt ended 20 blocks before the save's first.
So the block before it had been evicted, and `DECLINED` is the documented answer. The record does not name a save's parent, so the checker can't tell that case yet, and still flags it.

## The fuzzer

B2300's fix changed the course of seed 189, and the judge then said that a put had lost its reservation. The put's parent had been evicted three seconds before, saved again, and purged.
So it followed a missing block that was lately evicted, and is ended at its commit by design. The judge did not know that rule. It now expects no save of a put whose parent the log evicted within a minute and does not hold.
