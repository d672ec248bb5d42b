# A large put with copies evicts over twice its size

**Found by.** An independent test of the core (model-run), as a lead.

**How it shows.** On full disks of 16 KB objects with three copies, a put of 6 MB with three copies evicts over twice its size. With one copy each it
evicts less than its size, and so does a put that fits in the headroom.

**Cause.** Each of its copies needs unbroken room on its own disk, and so evicts whole windows there. Every object in a window goes with all of its
copies, and the three disks hold mostly different objects. So it evicts up to its size for each copy. The room that this frees on other disks is scattered,
and goes to later puts.

**Options.** No choice of victims can fix it while a victim goes whole. Take nine full hosts in three groups, whose objects each have a copy on
every host of one group, and let the put find only one host of each group open. It needs its size on three disks that share no object, so three times its size in objects
lose a copy, and go. In a large cluster nearly any three disks are like that. The ways out:

| Way | Cost |
|---|---|
| Take only the copy in the window | Objects on nodes would stay short of the copies that were asked for, or eviction would start repairs that evict |
| Move the windows' objects to other disks first | The put waits while twice its size crosses the network in small objects, and has evicted already if it times out |
| Decline the put | A full cache would never store such an object |

**Fix.** The first. A copy short is better than gone.

**Test.** `a_large_put_takes_only_the_copies_that_lie_in_its_windows`.

## The copies that it evicted

At first those were made again only in free room. After three large puts on full disks, 5 of 1,198 stored objects were unavailable with one node down.

**Fix.** Their repair may now evict a byte for each byte that puts commit, beginning with the large put itself. It evicts the least valuable objects whole, and the room of their other copies goes to the other repairs.
So the first bug does not return, and repairs can't outlast the puts.

**Test.** `a_large_put_pays_for_the_repair_of_the_copies_that_it_evicted`. Its first put of 400 blocks left 327 objects short and cost 157. It now leaves none short and costs 387.

**What stays.** Only the primary's memory tells these from the copies that a [lender evicted](k57-two-copies-unavailable-with-one-host-down.md). So after a failover in that moment they wait for free room, and `status` lists `copies_short`.
