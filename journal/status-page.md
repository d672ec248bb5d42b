# A status page that stays true in trouble

A trial as a new user (model-run) found five faults. Each now has a test in a real browser.

| Fault | Cause | Choice | What lost, by reading |
|---|---|---|---|
| Full said 80% while the serving disks were at 96% | The totals summed every disk in the log | Sum the disks that serve, and state what the rest hide | Counting hidden *objects* needs a walk of the records, so the tile counts copies |
| Late loads and an outage showed as "Never saved 100%" | The masters' sample sees only lookups that they answered with a miss | Clients report unanswered blocks. The sample divides only the rest | Guessing from the primary's age misses a frozen or cut-off master |
| A drop hardly showed | Causes counted from the primary's start | Six slices of 10 s, which hold only the tenants that were active | A copy of the totals every 10 s would take 60 MB at 65,535 tenants. The row since the start stays, since a minute of a very large cache has few samples |
| The headline changed 25 times in 40 s | A link counted as full only while its average over a second was above 90% of its best | The primary keeps each gauge's fullest average of the last 5 to 10 s | Holding the text in the page would leave `status` wrong half of the time |
| A new page was up to 20 points off | It subtracted its own first answers, and clients report every 2 s | The tiles use the primary's own last 10 s | |

## A second person's check

On 22 nodes with credentials we asked for 10 new keys, 90 while the masters were frozen, and 27 on dead disks. `watch` and `status` both gave 5.8%, 70.9% and 23.3%, for a true 7.9%, 70.9% and 21.3%.
The masters had counted 40 hidden blocks. A master that wakes answers and counts the lookups that reached it while it was frozen, though their callers have gone, which is the likely cause.
In a repeat, 100 gets with 20 on a dead disk counted exactly 20 hidden, three times. A batch of the same 100 that timed out at frozen masters added 80 hits and 20 hidden.

**B742.** The metrics, and so the dashboard, had only the five sampled causes. They now have `not_loaded` and `unanswered` too. `status` also lists the witnesses' seats.

The headline's test first used nine readers of random keys, and failed once on a busy machine with "some links". Such readers can all wait at two nodes, which is the likely cause.
Each node now has its own readers, and all pause for 1.5 s. That passed 6 of 6 runs, and fails on e063cba5.
