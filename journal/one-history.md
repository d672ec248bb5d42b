# One id, one history: the masters' side

## The problem

0.5.0 listed 22 open bugs about the masters' history. A study (model-written, as is this entry) ran all their scripts, and found two more that need no operator's command:

| Scene on 0.5.0 | Result, in three runs of three |
|---|---|
| A master on a drive snapshot boots beside its node, whose drive is missing. The empty file takes the witness's seat | Puts are `SAVED`, and 20 of 20 earlier values return with the real drives |
| Copies of the masters' folders are put back beside the file of a witness that was replaced | 20 of 20 removed values hit |

None was a fault in the witnesses or the roll call. Each came from a way around them, and [`recover`](recover.md) alone had needed a lease, deputies, numbers, notes and seams.
So more patches could not end the class.

## The rule

**A cluster goes on only when its masters and witnesses prove that nothing was lost. Otherwise the operator makes a new, empty one.**

The model in `crates/core/consensus/tests/history_model` takes out one rule at a time, and finds an old value each time. That is what each gains by itself.

| Rule | Without it | In the production code |
|---|---|---|
| 1. A worker uses only the id in its settings | A second `init` takes changes, and the first folders return | The simulator's `--neighbour` |
| 2. Only `init` makes a cluster | Masters that boot without their volumes do the same | `Guard::FoundingNeedsOrder` |
| 3. No command overrules masters or witnesses | An operator vouches for an old drive | The code is gone |
| 4. Restarted masters change no seat until half of their witnesses know | An old drive seats an empty witness | `Guard::SeatsWait` |
| 5. A copied folder counts as a damaged one | A copy runs beside a replaced witness's file | `Guard::CopyIsDamaged` |
| 6. A new master is witnessed | A sole master is replaced, and its old drive elects itself beside the witness | `replica/growth.rs`, and its stories |

The model has no `recover`, so it shows rule 3 only by vouching. The study's version had it, and found B2008, B2012, B490, K49 and K2 in 4 to 9 steps.
The searches with three masters and every command have a budget of two faults here. With three, the study's version held in 11 million states. This one had not finished after 10 minutes of a busy core, which is too long for CI.
`crates/core/master/src` lost about 700 lines.

## What was rejected

The first three were added to the study's model, and each gave an old value. None was built.

| Idea | Why not |
|---|---|
| Masters that all have their own folders keep their id at new addresses | Drive snapshots of all of them pass for current, take the witnesses and confirm a remove. The originals serve the value under the same id |
| A successor imports a backup or a folder, if most of its witnesses show no later mark | One old folder beside replaced or cloned witnesses is enough, so B490 and K49 return. With the source's id checked it held for one master, in 195,412 states |
| `resume` keeps its id | B2010 remains |
| Keep `recover` where the witnesses agree | That is the part which needs the lease, the deputies, the numbers and the seams |
| A lineage that disks and running clients remember | They do already. Absent disks and new clients remember nothing, and that is where the bugs were |
| Make the disks unreadable to the old cluster | It misses the absent disks |
| Delete the witnesses | Two masters' snapshots alone would bring values back |
| End the cluster whenever most witnesses are lost, even under running masters | It would close the variant of the first limit in which replaced files return, but a lost rack would cost every healthy disk |

## Decisions in building it

**Rule 6 waits only where it must.** The plain form has every change of masters wait for the witnesses. It deadlocks after a lost rack: seats are not given up while a master
is away, and that master could not be removed without the witnesses. It also leaves a gap, since two learners can become voters with no command.
So the test is whether the new voters could commit without some earlier set whose end is unwitnessed. That covers promotions too, and three masters that fail in turn don't wait.
The earlier sets are found in the log. At first a snapshot and a restart made a master forget them, and the change went ahead unwitnessed.
A snapshot's voters are now assumed to have grown from any half of themselves, until the witnesses answer. That has a cost: a primary that knows a demotion
only from a snapshot promotes the third master again only once most witnesses are up.

**A second election at the founding logs no doubt,** if every voter has run since the first. Under rule 4, a doubt before the first panel ends the cluster, and a slow drive is enough for a second election.
The earlier exception was for any log with no proposal. That let a snapshot from just after the founding seat its own panel, so it went.

**No panel is proposed in doubt, even if most of the old one seem to be up.** The prototype allowed that. A new primary counts every disk as up for a moment,
so a story saw it begin a change of seats whose old witness was gone. That was safe, but needed half of two panels to go on.

**A sole node's two drives are an ordinary pair again.** They had needed both to witness, so that either could end a roll call. Under rule 4 one dead drive and a reboot would have ended that cluster.
Now it keeps its id and quotas, and `forget --drop-hidden` gives up the earlier objects, which 0.5.0 kept. A third witness avoids that.

**Three `--witness` disks take all the seats,** unless they are on fewer than three hosts and the nodes would give more. One that is away keeps its seat. Otherwise nodes with ephemeral drives would take most seats back just when it matters.

**Folders of 0.3.0 and earlier have no identity file,** so rule 5 would have refused them all. A folder with none counts as an original if neither its snapshot nor its log holds the key that signs marks, which 0.4.0 introduced.
An operator's word counts only at level 1, in a log whose disks mounted before that key. That is derived and not stored, so a restart between `resume` and the first panel loses nothing.

**Beside 0.5.0,** the lease, the deputies and standing down for a higher number stay until level 3. On real processes, a master of 0.5.0 was recovered while two of this release were paused, and removed a key.
They stood down and caught up, the key missed, and the other hit. With the upgrade finished first, the nodes refused the recovery and both keys hit. Each ran once.

**The simulator judges a new cluster as strictly as the first,** where after a recovery it had excused most misses and evictions. It also requires a cause for each cluster that is given up.
Its first failures were all its own: an operator who gave up while disks were only away, and refusals of the old cluster that arrived after the oracle had started over.

## What it costs

| Event | 0.5.0 | Now |
|---|---|---|
| Most masters' folders are lost, or a sole master's | `recover` kept the objects if the survivor was current | A new, empty cluster |
| The masters restart while most witnesses are gone for good | `forget` went on with the same id | A new, empty cluster |
| Most folders or witnesses are copied in one stop | It went on, at most with a flag | A new, empty cluster. Move them one at a time |
| The masters restart before any witness sits | Nothing | A new, empty cluster. `init` waits for the seats |
| A master and most witnesses are lost together | Every call could stop | Only removes and replacements stop |
