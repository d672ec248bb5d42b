# A voter that can't keep up

**Chosen:** each link between masters has a window that follows its heartbeats' delay. A standby says when it lags. If commits then wait
for it while a restarted master is ready, the primary calls an election of every voter. The rules for votes and quorums have not changed.

## The problem

One standby's link was slowed to 2.5 Mbit/s under a log of 7. After a minute it was 4,000 entries behind, and `status` named no problem. Then the other standby
rebooted, and every get and put failed. There were three causes.

- **Heartbeats queued behind the log.** 8 MB could be in flight, and Raft's library sent 256 KiB more at each heartbeat's reply. A snapshot's 4 MB were sent again
  every 300 ms. So the slow master seemed dead, the primary stepped down, and the link was dropped every 6 s because its pings were late.
- **Nothing measured lag.**
- **A restarted master counts only once its `Rejoin` has committed,** and that commit waited for the slow one's whole backlog.

## Options

| Option | Outcome |
|---|---|
| Demote a voter that lags | Not built. Two voters are left, so the other's reboot would stop lookups as well. As a voter it still answers their polls |
| Hold puts to the slowest voter's pace | Not built. The backlog would stay short, but one bad link would then slow every save, with no second fault |
| A second connection for heartbeats | Not built. The first would still fill the path's queue, and the simulator could not test it |
| End a recovery without a committed `Rejoin` | Not built. The models lose an entry that way |
| **A window by delay** | Kept. Pieces are 16 KiB. The window shrinks when a heartbeat queues for 75 ms, and doubles while it is full and none does. Nothing is sent again until a later heartbeat has been answered |
| **The standby judges its own lag** | Kept. A heartbeat says how far the primary has stored, and the standby lags if it lacks that 2 s later. So the verdict outlives an election |
| **An election of every voter** | Kept. That already ends its voters' recovery, and the models cover it. A majority would win first, so for 600 ms the candidate does not settle for one |

No dead voter is demoted while the rest would need one that lags, and the primary does not hand over to it. It also tells clients to send their lookups elsewhere.

## Measured

Real masters, with the slow one behind a token bucket. One run each. Packing had shrunk the first test's log to under the link's speed, so its blocks now differ in size.

| | Before | After |
|---|---|---|
| `status` names the voter, of six looks | 0 | 6 |
| It says that it is ready | 3 | 0 |
| Its link is dropped, in a minute | 9 times | Never |
| Gets that hit while the other standby is away | 0 of 10 | 16 of 16 |
| Puts that are saved meanwhile | None | None |
| From the other's start until a put is saved | 1 s here, and once over 100 | Under 0.5 s |
| An empty master behind 10 Mbit/s is ready after | 38 s and 47 MB | 20 s and 25 MB |

Puts can't go on while the other is away, since a commit needs two logs. They wait for its return, or until the slow one has drained its backlog.
The stories are in `core/consensus/tests/group/lagging.rs`.

## An independent test

`history_survives_restarts_beside_slow_links` slows one or two standbys of three to five masters. It then restarts any master with its own disk, an old one or an empty one.
No entry was lost and no read was stale. It found three ways for commits to stall, and each now has a story that failed first.

| Bug | Cause | Fix |
|---|---|---|
| B770: a sound link carried one piece for each round trip, for as long as the load lasted | The path's own delay was measured again only when the link was idle. So a rise of over 75 ms passed for a queue, and one of over 37 ms stopped the window from growing | After 0.5 s at one piece, the quickest trip is the path's. Between those delays a full window grows by one |
| B771: four or five masters stepped down in turn, up to eight times in 8 s | Only the former primary waited for every voter, so another won with a majority. Each winner also sent a slow master its full window, and the next votes queued behind that | The others hold back too, and a ballot that has a majority is not repeated meanwhile. A new primary begins with one piece for a master that lags |
| B772: puts stopped for over 30 s, if a voter died within seconds of another's link slowing | The slow one took up to 13 s to find that it lagged, as heartbeats queued behind the first window. The dead voter's demotion was logged meanwhile, and then waited for the whole backlog | A demotion needs a quorum of the rest that holds all that is committed. A standby also times its lag by the primary's clock |

A first fix for B772 asked for a recent heartbeat's reply instead. It missed the 2 s between the queue's end and the verdict.
The fixes were not measured one by one. With all of them 990 rounds pass, 540 of them on seeds that had not been tried.

The test's first draft let messages overtake each other, which TCP does not. A standby with a slow disk then lags at 4 MB/s on any link, so its delays are now constant.

One limit remains. What is in flight when a link slows, up to 8 MiB, must cross it before that master can vote. It is [named](bugs/k12-lagging-master-named-late.md) sooner.

**B773 showed only on real masters,** with one behind a proxy of at most 170 kB/s, under a flood of small puts. When the other standby was killed, every get was `UNAVAILABLE` for 12 s or more.
The first guess was large entries, but batches of 100 puts failed as those of 1,000 did. Briefings were the cause: they name each put twice, and wait for no window.
A master that lags now gets none, which is like losing them. Of eight rounds of gets at those two sizes, one hit before and all hit after.

`stories/slow_link.rs` guards it, with 2,000 puts a second and a link of 20 kB/s. Without the fix the queue before that link grows to 87 s in 50 s.
With it, the queue reaches 17 s before the standby is named at about 7 s, and is down to a second by 34 s. So briefings still queue freely until then.
That is left. It only delays that standby, which answers nothing while it lags, and a window for briefings would need a new message.
The test's drafts guessed wrongly that the queue would be under 1 s by 20 s, and then by 40 s: the log alone keeps it at up to 1.02 s.

**B774 came from that fix.** A standby that had caught up answered from its last briefing until the next arrived, however old that was. It called a disk hidden
that had come back, which a client reports as `UNAVAILABLE`. No miss or wrong byte could follow, since only the log ends a record or a mount.
A standby now drops its briefings while it lags, and so abstains.
