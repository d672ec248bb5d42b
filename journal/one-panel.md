# One panel of nodes, and an operator where it can't vouch

## The problem

The witnesses had nine special cases: lenders' panels, early values, unaware disks, heirs, blank seats, vacant seats, leaving panels,
"either panel is enough" and untold owners. Of the 36 bug files about them, 25 mention lenders or upgrades, and nine blame an earlier fix.
Three bugs were still open, and each one's file argued that no rule could cover it. All three showed on 6b3d1a5 when this work began.

| Bug | What its script saw |
|---|---|
| [B162](bugs/b162-last-lender-to-stop.md) | The last lender to stop was the only witness. A remove was `UNAVAILABLE`, and `forget` cost all 99 objects of the others |
| [B163](bugs/b163-newer-folder-put-back.md) | A replaced value was a hit, after masters had run on a copy from before the first node |
| [B330](bugs/b330-what-an-earlier-release-removed.md) | A removed value was a hit, on a backup from 0.3.0 |

Those arguments were sound, and shared a premise: that the cluster must go on by itself from any folder, with whatever disks it has. That premise went.

## The rule

One panel of nodes' disks vouches for the log. Where it can't, the operator must.

| Part | Replaces |
|---|---|
| A lent disk never sits, and no put is granted until a panel does. `kvkeep node --witness` is a node that takes no objects | Lenders' panels, their rule of halves, idle lenders, early values, and the `owner` of every seat and call |
| A roll call that too few witnesses are left for hides its records until an operator keeps or drops them | Heirs, unaware disks, blank panels, "either panel is enough", and dropping such records unasked |
| A copied folder that names no witnesses seats none until an operator says so. So it confirms no put or remove | Nothing. It was B163 |

A folder "names no witnesses" also if vacant seats are most of its panel. Those could agree to a new panel that no disk of the old one hears of.
The plan spoke only of folders that name no node, and the model's `CopyWithVacantSeatsGoesOn` shows a returned value with that alone.

A vacant seat is now a count, and a sole node's two drives are a panel that is marked as unanimous. A lent disk's mark still raises the alarm for its own tenant, since that costs nothing.

## The options

These were weighed by argument, and only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Where does the operator's word go? | A flag of `kvkeep master` | It stays in the unit file, and vouches for the next restore too. On Kubernetes it takes two rollouts |
| | **A request, `kvkeep resume`** | It can be given only once. It comes after the disks have had their lease, so a mark can still prove the operator wrong |
| Lenders with no witness | Take puts, and refuse only removes | It works in a trial, and fails once evicted keys come round again. The model's `PutsNeedNoPanel` also returns a value |
| | **Refuse every put, and say why in `status`** | It fails at first use |
| An empty folder with no panel | Always ask the operator | Masters that restart before the first node would need one |
| | **Ask only if it is a copy** | It needs the file `identity` |
| What is stamped? | The directory's inode | A restore into the same directory passes |
| | **A file's own inode and birth time, renewed when the log first names witnesses** | A restore in place is caught too. Its `ctime` would catch the same, but `chown` changes that |
| How is a witness-only disk marked? | A new field of `Disk` | It changes the mount, a logged command and the snapshot |
| | **A write budget of zero** | No format changes, and it means what it says |

## Old logs

A replay first followed only the nodes' panel, to save code. It then accepted puts and copies that 6b3d1a5 had refused, so masters
could differ for good ([B540](bugs/b540-replay-accepts-what-was-refused.md)). Now `legacy/replay.rs` keeps all the state that those refusals depended on.
The first primary logs what it makes of that in `Upgrade`, and all adopt it.

Contents 4 and 5 were in no release, so their readers and fixtures are gone.

## What no rule can cover

**Two witnesses ([B84](bugs/b84-two-witnesses.md)).** Either of two must be able to witness a removal, or one node could not reboot. Stop A and back the masters up. In one run B then
witnesses a removal, and in the other nothing happens. B dies, and the masters start on the backup with A. Both runs look the same, and only the second may serve the value.
Whether the folder is a copy would tell them apart, but a drive that dropped its last writes is no copy, and lost history too. So the objects are hidden, `forget` demands a choice, and `up` and the chart add a third seat.

**What is left of B163.** A snapshot of the block device has the same inode and birth time. Masters on such a snapshot from before the first node are, byte for byte, a new cluster
that has restarted, so they must take a new node's put. That touches no disk which the newer folder names, and when that is put back, all in reach is as after a plain restart.
The same holds after an operator has said `resume` and then puts back the folder that was given up.

**A model's review of both.** Neither argument was refuted.

- For B84, the one way out is to make both disks witness each removal. That is the unanimous panel, and it gives up the premise that a node may reboot.
- For B163, "no rule" is a little too strong. Masters could ask the operator after every restart before the first node, which would catch the drive's snapshot.
  But emptied folders give the same story, and they can't be told from a new cluster. So that rule would cost an operator and leave the hole.

## The checks

The model in `crates/core/catalog/tests/witnesses.rs` holds in 21 searches of 17 million states in all, and each of its 21 shortcuts returns a value. It had 34 searches and 29 shortcuts.
Five shortcuts are new: `NobodyVouches`, `PutsNeedNoPanel`, `CopyGoesOn`, `CopyWithVacantSeatsGoesOn` and `HalfOfUnanimousWitness`.

The simulator held for 1,000 seeds with `--turn-back`. It catches each of the three new guards,
`PutsNeedWitnesses`, `CopiedFolderWaits` and `OperatorVouches`, within ten seeds. There its oracle sees the rule broken and not a value return, since a run
goes back only once. The model, which also puts the newer folder back, shows the value.

## What it saved

`crates/core` lost 301 lines of source, where 700 had been hoped for. The live code lost 544, and `legacy/` gained 243, much of it moved from there.
The new parts, which are `resume`, the choice at `forget` and the upgrade's entry, took back some. The exact replay has since added about 300 more to `legacy/`. Nothing was timed.

## What failed on the way

| Guess | What happened |
|---|---|
| It is enough that a witness-only disk is not writable | Four places count nodes' hosts or room. In a cluster of lenders, repairs stopped and pins were refused. Such a disk is now always draining, which nearly all of them honour |
| A roll call may end once the disks that had its records are empty | By reading, a copy from before the doubt can be adopted on another disk. The call now notes each disk that gets such a record |
| The simulator's operator needs nothing new | With `--emptied`, seed 32 left one node on another cluster's disk and a lender, which used to witness alone. The operator now starts a node, as `status` says |
| The primary may keep its own copy of a call | That copy missed the disks that the log noted later: [B541](bugs/b541-roll-call-forgets-an-adopter.md) |
| `resume` can use the usual timeout | That is 10 s, as is the lease that it must outwait, so it failed just after a start. It now waits for 60 s |
| The fuzzer's six failing scripts have two causes | All six came from a lying node's unsigned recovery. They fail again if that signature goes unchecked |
| Its 1,000 scripts are enough | Of 20,000, seven failed. In four, a survey of windows took a byte for each window of an 8 TiB disk, up to 477 MB. In three, the script's operator ignored the advice of `status` |
