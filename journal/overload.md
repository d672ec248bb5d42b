# Overload at the masters

## The problem

A slow answer made each client ask every master, masters answered callers that had gone, and a late heartbeat began an election.
So a collapse outlasted its cause. **It no longer does, but useful work still falls far in an overload.**

## Measured

27 virtual machines of 8 cores, joined by tunnels in user space with a round trip of 3 ms: three masters, and 24 machines with a
node and a share of the clients each. 2 million records, TLS, and a tenth of the keys one to a request. `bench fleet load --steps`,
9 s a step, in the order shown, one run each. "Before" is 0.2.0's design. The builds also differ in their nodes.

On time, and in brackets the worst second, with **6,000 clients and 8-core masters**:

| Share of the peak | Before | Now | Primary's packets a second, before and now |
|---|---|---|---|
| 0.3 | 99.9% | 99.7% | 63,000 and 21,000 |
| 0.5 | 99.9% | **88%** (71%) | 95,000 and 20,000 |
| 0.5, primary killed | 38% (0%) | 83% (61%) | |
| 0.5, primary frozen | 26% (0%) | 85% (52%) | |
| 1 | 12% | **6%** | 147,000 and 74,000 |
| 0.5 again | 1%, and falling | 38%, and rising | 178,000 and 25,000 |
| 3, and then 0.5 twice | Not run | 1%, 36%, 99.9% | |

With **3,000 clients and one-core masters**, at a build just before the last two changes to resting:

| Share of the peak | Before | Now | On-time keys a second, before and now |
|---|---|---|---|
| 0.3 | 33% | 98% | 30,000 and 89,000 |
| 0.3, killed; frozen | 15%; 4% | 93% (47%); 89% (50%) | |
| 0.5 | 4% | 88% | 6,000 and 133,000 |
| 1 | 6% | 35% | 19,000 and 104,000 |
| 3 | 14% | 6% | 121,000 and 56,000 |
| 0.3 twice | 26%, 51% | 87%, 100% | |

No run of either build had an election without a fault, or a wrong byte. A promotion's quarantine took 42 to 58 ms on 8 cores, and
270 to 370 ms on one. `bench fleet crowd` runs the same steps on one machine, but ours was too loaded for it to mean anything.

## What was built

| Choice | Why |
|---|---|
| The links' thread repeats the last heartbeat while the core thread is held up, for 3 s at most | Raft allows repeats, so safety needs no new argument. Moving consensus to a thread of its own was not tried. At a load average of 180 a test still had elections, so that thread also asks for a higher priority |
| Padding on the links between masters | A path that drops large packets then stalls them, and the usual timeouts do the rest |
| A master answers the newest lookups first, and holds the rest. A client sends nothing to a master that is late | Refusing costs nearly what answering does, and invites a retry. An announced rate was not built: a client that sends three requests a second would hear of it too late |
| Clients of a crowded cluster rest after slow answers | See below |
| Announcements go to nodes first, and then to 128 clients a tick | They held up the fences. The quarantine fell from 400 ms to 220 on one core, together with other changes |

In the simulator (`tools/sim/tests/bursts.rs`: 600 clients, 250 µs a lookup), useful work as a share of the best:

| Step | 2 times | 10 times | On time in the second second after |
|---|---|---|---|
| Newest first, and blocking | 55% | 23% | 18% and 0%: backlogs were read, dropped and sent again |
| Backlogs drain through a window that grows with quick answers, and patience falls at once | 73% | 54% | 99% |
| Shorter turns | 78% | 57% | 99% |
| Timely lookups get such a window too | 82% | 65% | 99% |
| Refuse lookups that have waited 80 ms. Not kept: little gain for more messages | 85% | 71% | 99% |
| As it is now, with rests | 80% | 61% | 100% |

## Wrong guesses

- **That the queue would be in the master.** On real machines the master was half idle, and its link was full. A link serves in
  order, so one request from each of thousands of clients makes all of them late. The simulator got a shared link, and gave 1 to
  3% of the best. With rests it gives 57% and 52%, and all is on time in the second second after.
- **That each master's quickest answer shows its distance.** A master that is only asked in an overload has never been quick.
- **That rests may grow freely.** On a network that was merely slow, lookups rested until their deadline. The simulator's final audit
  found it. A rest is now at most 16 times the excess delay.
- **That the primary should be spared** while two standbys work (`736afae`). It gave up a
  third of the capacity, and a frozen primary then left 78% on time in the simulator.
- **That 4-core client machines would do.** They were saturated, and two runs measured little else.

## What stands in the way

- **The floors add up.** However long it has rested, a client sends each master a lookup in 0.8 s, two late batches a second, a put
  in 2 s, a report and a ping. By arithmetic, 6,000 clients' floors alone nearly fill a standby's tunnel, which gave out near 100,000 packets
  a second, and that is what we saw. Floors should shrink with the number of clients, which the primary could announce. Longer rests
  also delay recovery, so a master should call its clients back.
- **Two links now carry what three did.** At half the peak the standbys' round trips were 9 to 16 ms, and a lookup pays two. That is near
  the 20 and 40 ms at which clients turn away and rest, and is our guess for the 88%. Try five masters, or the primary as a third home.
- **Puts come back slowly:** 25,000 of 40,000 a second, in the second step after the burst. Holding back puts that were told "later"
  changed nothing that one run could show.
- Reserves are served in order of arrival, and a standby that is short of CPU does not slow them. The simulator gives only lookups and
  links a finite speed, not the core thread.
- Not run: 60 million records, 400 nodes, nodes restarting beside a failover, and a real network.
