# At full scale

**The answer is no.** All three targets were missed, at the peak and at half of it. The agent fleet's rates were carried. No byte was wrong, and no key was lost, also through nine power cuts.

## The question

With 6,000 clients and 400 nodes on separate machines, at 300,000 gets and 80,000 puts a second, does 0.4.0 stay 97% on time over the 15 s around a killed primary and 200 restarts?
Does it stay 99% on time through a frozen primary, and through a lost rack with two copies? Does it carry the agent fleet's rates of blocks, and can every acknowledged key be read afterwards?

One machine can't say. [Its 32 cores](full-scale-rig.md) carry a quarter of the peak, with half of the clients and 24 nodes. [The last run on many](overload.md) can't either:
its tiny blocks lay on two nodes a prefix, where the fleet's lie on 20, and its tunnels and client machines ran out first.

A second question needs only a few machines: does every acknowledged key survive a loss of power under load, now that the disk's format has changed? Killing a process keeps its unsynced writes.

## The rig

A stripe has one node for each 4 KiB of a block, and at least two. There were three ways to get the fleet's 20:

| Option | Outcome |
|---|---|
| Blocks of 80 KiB | Not run. They are 25 GB/s at the peak |
| One such block in each save | Not run. The agents' loads would still be 9 GB/s |
| **A build whose masters stripe tiny blocks as they do large ones** | Kept, as `benchmarks/build_wide.sh`. It changes one constant. The rig counted 20 nodes a load, 28 with two copies, and 17 for the agents |

A slice with 4% of the clients and load, on four machines of each kind, used about 30% of its clients' cores and half of its nodes', and up to 74 and 97% in a wave. We multiplied it by 25: 100 machines of
4 cores for the nodes, 100 for the clients, and 3 of 8 for the masters. They are joined by tunnels in user space, with a round trip of 2 ms. The build was 209603f7. The masters began with 42 million records, and
ended with 106 million blocks in 11 GB. Disks and logs were on tmpfs. Two client machines were lost on the way, so the runs at half and the trials have 5,880 clients and 98% of the load.

In most steps some machines lost half or more of their CPU to their hosts. Counts of packets below are the kernel's, in and out, and seem to include the tunnel's own: compare them only with each other.

## Measured

Each figure is the share of gets within 100 ms over one step of 15 s. A primary or a rack is away for its middle 5 s, so no disk became dormant. The rack had no master.

| Through | At the peak, % | At half | Target |
|---|---|---|---|
| No fault | 96.4, 90.7. The first 8 s were over 99 | 99.2 | |
| A frozen primary | **36.5**, and 19.1 in the next step. Then **1.1, 7.9** | **95.6, 96.1, 91.2** | 99 |
| A killed primary and 200 restarts | **1.9, 17.5, 3.4**, all before it had recovered from the freezes | **78.3, 68.7, 83.9** | 97 |
| Two copies, no fault | 91.9 | 93.4 | |
| Two copies, a killed rack | **90.8, 95.3, 95.0** | **94.5, 97.6** | 99 |
| Two copies, a frozen rack | **91.9, 92.4, 95.2** | **95.0, 98.0** | 99 |
| Agents: 3.7 million blocks read and 156,000 saved a second, no fault | 98.0, 99.8, 99.9 | | |

The last read-back hit all 102,460,929 keys of the 196 workers that were left. One just after the collapse had found 11,283 of 47 million unavailable, and none a miss. We put those back in the ledgers, so the last one covers them.

## Two collapses that outlast their cause

The rig set off both, and kvkeep kept them going.

**A slow node is kept down by dials.** When one machine was slow for a moment, every client found its four nodes silent, and dialled each every second. That made 50,000 attempts a second, and cost 4% of the gets.
One such machine stayed down after its stolen CPU had fallen from 70% to 3%.

**Puts leave the standbys.** Beside a frozen primary there is one standby, and a client left it for the primary at the first relay that took a second. The primary's packets rose from 140,000 a second to about 280,000, and the standbys' fell to 40,000.
Its tunnel was then nearly full, so the standbys fell behind the log, and relays stayed late.

We tried three changes to the client on the running cluster, once each, at the peak:

| Client | No fault | Frozen primary | The next step | Killed, and 200 restarts | The next step |
|---|---|---|---|---|---|
| As above | 96.4, 90.7 | 36.5 | 19.1 | | |
| Probes back off from 2 s to 16 | 99.4 | 40.8 | 26.3 | | |
| That, and a detour ends if it is slow too | 98.5 | 38.2 | 16.8 | 72.8 | 95.6 |
| Probes back off, and puts never leave the standbys | 95.9 | **82.2** | **99.7** | 67.0 | 86.0 |

With the backoff, a slow machine drew 1,000 to 6,000 dials a second. Two such machines came back within 25 s, and a third had not when its run ended 15 s later.
Ending slow detours was our first guess at the cure, and gained nothing.

A client must still get past standbys that relay nothing. So 6a8b9460, on the branch `scale-relays`, leaves them after four failures in a row: 4 s, where it took 2.
That form has not run on a cluster, nor has any form without the backoff. The backoff is at d6cca195, on the branch `scale-probes`. **Only the first is in 0.4.0,** as abec6d54.

What held them up was `kvkeep-sim --racks --replay 192`, which draws other faults with the change, and then never repairs one run of eight blocks. We blamed the node's handling of compressed runs, wrongly.
The simulator takes each repair for a write whose caller has gone, and fails a third of its chunks, even after the faults have ended. With that stopped (a152004b), the client's and simulator's tests pass.
A second model checked that change. It noted that standbys which drop only some requests may now never be bypassed.

## What is left

- **A failover costs most of a second even at half the peak:** 33 to 57% were on time in the second of a freeze. In the first freeze at the peak, the first disk opened 0.29 s after the promotion.
- **A wave costs two to five seconds.** Clients then made over 100,000 dials a second, and were still dialling 20 s later. We did not separate the nodes' start from the dials and the masters' links.
- **With two copies the primary's core thread is the limit.** It was 83 to 92% busy, and saved 58,000 to 69,000 keys a second, where a fill with one copy saved about 175,000. We did not profile it.
  These runs also began with 30,000 dials a second, and improved as those fell, so the rig's warm-up probably missed some nodes. The loss of a rack does not stand out from that.
- **One standby can't relay for a whole fleet for long.** In the simulator, with 600 clients, 2 ms a message on the masters' links, a load of 0.5 and a primary that never thaws, lookups fall to none on time within 8 s, with both changes too. We take that for the cause, and have not traced it. At 0.4 they stay at 99%.
- Not run: five masters, a rack that holds the primary or stays away for over 10 s, faults under the agents' load, real bodies and a real network.

## Power cuts

Three masters and 16 nodes of cce27b73 ran on seven machines, with their files on drives that drop unsynced writes. The load was 15% of the peak, 3% of the agents', and `chaos load`.
We cut the power of all masters, of all nodes, and of both at once, three times each. The masters' drives were slowed for the last three.

All 2,546,235 acknowledged keys were read back, and `chaos check` found no violation in 30,722 reads. The check can fail: with `fsync` made to do nothing, one cut of the nodes lost 30% of the
keys that we asked for, and after one of the masters they reported `history_lost` and served nothing. No byte was wrong then either.

## What it cost

610 core-hours, where we had aimed for under 500. One run was wasted because the clients had not finished dialling by its start, the cluster stood idle for about seven minutes, and the trials were not planned.
