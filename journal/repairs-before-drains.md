# Repairs before drains, and one disk at a time

This entry is model-written. The code is `primary/copies/jobs.rs` and `primary/copies/audits.rs`.

## The problem

Repairs and drains shared one queue and its 32 places. A drain put a whole disk in that queue, and no scan began until it was empty.
A test on real processes (model-run) drained a slow drive and killed another node. After 42 s none of its 120 objects had been repaired, and a second node's death hid 37 of 300. `status` did not say so.

Also, any change of any disk had every replicated record checked on the core thread, since that audit was how failed repairs were tried again.

## What was built

| Change | Before | After |
|---|---|---|
| Repairs have their own queue and 32 places | 120 of 120 short after 42 s, and 263 of 300 readable after a second loss | None short after 13 s, of which 10 are the lease, and 300 readable |
| Each draining disk has its own queue | A second drain moved nothing in 30 s | In a story it ends while the first hangs |
| Only the disk that changed is scanned | An empty lent disk cost the core thread 390 ms at 120,000 records | 5 ms more than a worker that lends nothing, which is within the noise |

The figures for 0.5.0 are from the studies that found these faults. Each later one is a single run of the same script, on a busy machine.
With the guard `RepairsBeforeDrains` broken, 12 of the simulator's 12 seeds fail.

A key is checked as soon as it is listed, whether or not there is a place for its copy. So `status` can count the objects that lack one, within moments of a lease's end.
Those that need a copy then wait in the queue for its reason. Three collections that said why a copy was under way became one map of reasons.

## Choices

- **Separate places, and not only an order.** A drain's slow copies hold their places for long, so going first in one queue would still mean waiting for them. For the same reason each draining disk may have its part of the places even while another holds all of them.
- **Drains yield, and don't stop.** They get 4 places while repairs wait. A failing drive may hold sole copies, which are at more risk than an object that has one left on a sound disk.
- **Failed repairs go on a list, and failed drains do not.** What a drain could not move is still on its disk, which is scanned again once its queue is empty.
- **Some audits still cover every disk:** a new primary's, one for copies that share a rack once another rack can take them, one for evening out free room, and one after a list has overflowed.

## Wrong guesses

Two stories failed because the retry was no longer tied to the last audit. A drain that waited for an unreachable disk was reported after 15 s, where it had been 10, so that wait now counts from its start. And the audit for shared racks waited for the slow retry.

A slow *target* can still hold a drain's places, or the repairs', until its copies have stood still for 30 s. That was so before.
