# Overload at the masters

## The problem

A slow answer made each client ask every master, masters answered callers that had gone, and a late heartbeat began an election.
So a collapse outlasted its cause: with 6,000 clients, 0.2.0 held the peak until its primary was lost, and then stayed under 30% on time.
Our first cure ended that, but gave 88% at half the peak with no fault, and 6% at the peak, with a tenth of the keys one to a request.

## Measured

60 virtual machines, joined by tunnels in user space with a round trip of 2 to 3 ms: 3 masters of 8 cores, 400 nodes on 32 machines of 6,
and 6,000 clients on 25 of 6. 60 million records of 512 bytes, TLS, numeric addresses, and clients already connected to the nodes.
One run of `bench fleet load --steps`, 15 s a step, just before `524e452`. A lost primary is away for 5 s.

| Step | On time | Worst second | Target | |
|---|---|---|---|---|
| The peak, with no fault | 100% | 100% | | The primary has 38,000 packets a second. The target is 60,000 |
| Primary killed, twice | 99.9 and 99.0% | 99 and **85%** | 99%, 90% | The second election and quarantine took 0.25 s |
| Primary frozen, twice | **89.7 and 98.3%** | **31 and 88%** | 99%, 90% | Quarantines of 0.3 and 0.14 s, and then lookups sent to the frozen master |
| Killed, and 208 nodes restarting | **72.8%** | 17% | 97% | Disks open in **2.8 s** (target 1). Then 1.2 million sessions are dialled again, for 8 s |
| A tenth of the keys one to a request, twice | **97.3 and 94.3%** | 88 and 60% | 99% | The standbys' tunnels are nearly full, at 70,000 to 87,000 packets a second |
| Twice the peak | 97.3% | 88% | | The core thread is 82% busy, and saves 116,000 of 160,000 keys a second |
| Three times | **82.2%** | 39% | | 98,000 of 240,000 are saved, and the masters write snapshots |
| Three times, primary killed | **43.6%** | 0% | 95% | Two tunnels can't carry it. Back at the peak, it is over 95% after 5 s |
| Elections with no master at fault | 0 in 12 minutes | | 0 | |

No byte was wrong, and no client machine used over 4.4 of its cores. With 6 million records, on other machines and two small changes
earlier, steps of 9 s gave 99.4% through a kill, 94.1% through a freeze, 84.5 and then 99.5% with lone keys, 99.6% at twice the
peak with every save, 95.0% at three times, and 56% through a kill there. So machines differ by more than some of our changes.

The last change, "Send no lookup to a master that is known to be behind", came after these runs. Our one try at it had 40 nodes on 10 machines of
4 cores, which were nearly full: 52 to 64% were on time with no fault, 44 to 70% through one, and 8% with lone keys, when the client machines were full too.
That says nothing of the change, so repeat the run above.

## The causes, in the order that we found them

Each machine's CPU, packets and retransmissions were sampled every second. Each run had several changes, so no gain is one change's alone. Half of the causes were not at the masters.

| Seen | Cause | Change | Then |
|---|---|---|---|
| 1 to 8% on time at any load, and client machines full | 240 cold clients on a machine dial 400 nodes. Short of CPU, they find all silent, and dial and ping each every second. Their reports fill the primary's core thread | Eight probes at a time, and reports are shed in a backlog. The benchmark connects first | 77% at half the peak, which some workers joined too late for |
| Client machines full at the peak, with every session open | A prefix of 32 tiny blocks lay on 20 nodes, where 0.2.0 used 2. Each is an exchange of packets | A stripe has at most one node for each 4 KiB of a block. Clients tick only busy sessions | 99.5% at the peak, on 1.7 cores a machine |
| Loads of 0.4 s after a failover's pause of 0.1 s | One slow answer brought a rest, and retries counted as late lookups | A rest takes two slow answers. Early retries are timely. Patience is 40 ms | Worst second of a kill: 70%, then 98% |
| After a burst, 7% at the peak. The primary had 103,000 packets a second and the standbys 25,000 | Puts that a slow primary kept for 1 s went straight to it. Its link filled, and the log slowed with it | They try the other standby first, and resend one at a time | Twice the peak: 27%, then 99.6%, also with larger client machines |
| Lookups of 1.2 s after a freeze | A client whose two good masters were late tried the frozen one, with no budget left to leave it | A master that is replaced or starting is not asked | Not shown |

The stripe matters only for blocks under 80 KiB. **So these runs have a tenth of the exchanges with nodes that real blocks would bring.**
A real worker machine has 8 clients and many more cores, but we have not run that. We also found a crash: detaching a resolver's
thread as it ended, once in millions of dials.

## The design

| Choice | Why |
|---|---|
| The links' thread repeats the last heartbeat while the core thread is held up, for 3 s at most | Raft allows repeats, so safety needs no new argument. Moving consensus to a thread of its own was not tried. At a load average of 180 a test still had elections, so that thread also asks for a higher priority |
| Padding on the links between masters | A path that drops large packets then stalls them, and the usual timeouts do the rest |
| A master answers the newest lookups first, and holds the rest. A client has one batch there, and sends nothing to a master that is late | Refusing costs nearly what answering does, and invites a retry |
| Every master takes a third of the lookups. Puts go through the standbys | The primary's link is the one that all depend on |
| A client rests in proportion to the queue that its last two answers show | With N clients and a link that carries C requests a second, the queue settles near N / C over the factor. It needs no memory, so nothing outlasts the overload |
| Announcements go to nodes first, and then to 128 clients a tick | They held up the fences |

A rate announced by the masters was not built. A master can't see the queue in its own link, so it would need the clients' timings anyway,
and a controller that integrates them would throttle to its floor for any delay that load does not cause.

In the simulator (`tools/sim/tests/bursts.rs`: 600 clients), useful work as a share of the best, at 2 and 10 times what the masters can take:

| Client | CPU is short | Links are full, in the burst's second second |
|---|---|---|
| Newest first, and blocking | 55 and 23% | |
| Windows, rests that double, a 5 s overload state and a trickle (before `524e452`) | 80 and 61% | 57 and 52% |
| One batch, rests in proportion, and one resend in 32 | 89 and 89% | 80 and 76% |
| Four batches, patience of 40 ms, and rests after two answers | Over 85% | 50% at 10 times |
| One batch again. Late lookups rest from 10 ms of queue, and a lookup is stale sooner when the queue is long | 93 and 92% | 88 and 77% |
| A backlog's batches grow only with no queue. Kept | 93 and 92% | 87 and 77% |

All lookups are on time from one second after a burst. With a core thread that is short of time, 98 and 93% of the best are saved.

## Wrong guesses

- **That the queue would be in the master.** On real machines the master was half idle, and its link was full. A link serves in
  order, so one request from each of thousands of clients makes all of them late.
- **That the clients' floors filled the links.** Pings, reports and heartbeats are perhaps half of a master's packets at the peak, and no harm there.
- **That rests need memory.** Rests that grew slowed a cluster that was only noisy. But rests with no filter at all made each pause longer.
- **That new puts should rest for the lookups' queue** (`524e452`). With lone keys it lost up to a sixth of the saves, and we saw no gain.
- **That each master's quickest answer shows its distance.** A master that is only asked in an overload has never been quick.
- **That the primary should be spared** all lookups (`736afae`). It gave up a third of the capacity.
- **That 4-core client machines would do.** They do at the peak, and are full at twice that.

## What stands in the way

- **Packets.** A request costs three, and a tunnel gives out near 90,000 a second. Lone keys, or three times the peak on two masters, need
  about that. Next: no pings on a crowded client's spare links (some 6,000 packets a second at each master), reports sent with the next
  request (3,000), and a commit and its next reserve in one write. Five masters were not tried.
- **The quarantine** after a promotion takes 50 to 300 ms at 60 million records, and loads wait for 50. Holding back the announcement to
  clients until the disks are open would keep their puts out of its way.
- **Standbys answer nothing while the voters change,** as when a dead master is demoted: 30 ms at the peak, and 330 ms at three times.
- **Puts come back slowly.** In the simulator they are prompt again 3 to 8 s after a burst. Most saves that wait in an overload run out of time.
- **Restarted nodes** are dialled by every client at once, with no budget. A client machine that is full for over a second still
  drops its sessions, and may not recover under load.
- A lookup on a laptop still pays [a second round trip](clients-at-standbys.md#lookups).
- Not run: a real network, real bodies, and repeats of any row.
