# Testing one id, one history on real processes

This entry is model-written.

## The problem

[The redesign](one-history.md) deleted `recover`, `restore` and most of `resume`. About 35 files of tests and tools named them, and 22 scripts of open bugs did too.
A script that stops at a refused command proves nothing, since the operator then tries something else.

## What was chosen

**Each scene follows the operator to the end.** After the refusal it takes the manual's next step: an empty master at the lost address, the volumes put back, or a successor.
It then asserts the exact answers, hits included. The scenes are in `crates/cli/tests/processes/one_history`.

| Way to make the calls | Outcome |
|---|---|
| The Rust client, inside the test | Not used for scenes. It is always this build's, so the bugs in 0.5.0's client (B165, B1012, B2009) could not be seen to fail |
| Python, as in the study | Not built. pytest runs one scene at a time here, and most of them wait 15 to 30 s for a refusal |
| A `kvkeep` process for each call | Chosen. Each is a new worker, which is the hard case, and `SCENES_PROGRAM` swaps every role at once |

On 0.5.0 the study's eight scenes failed, each with its own wrong answer or outage, and its six double faults passed. Its last scene is the roll from 0.5.0 and back.
The scenes of K15 and B2060 failed there too. The scenes of deleted commands fail on 0.5.0 only because the command is accepted.

**Old folders are put back as snapshots.** A copied folder now elects no primary, so the tests of the witnesses would have passed without ever reaching them.
They renew the folder's `identity`, as a drive snapshot would keep it. Chaos does so in three rounds of four, and leaves plain copies in the fourth.

**Chaos and the recorder give their nodes and workers the cluster file,** and restart none of them for a succession. So every such round also tests the move under load.

## What went wrong

- The first form of K49's scene froze the lone master. On waking it read the removes from its sockets, so it was not stale. It is killed instead.
- Three tests of the fleet, its crowd benchmark and two scripts restarted the masters before the first node, only to change their flags. That now ends the cluster.
  If this project's own rigs did so, users' scripts will too. `status` says `cluster_lost`, and nothing has been saved by then.
- A test expected `init --from` to refuse damage anywhere in a backup of 0.5.0. It reads only the blocks that hold the quotas, and checks those.
- A backup of 0.4.0 that 0.5.0 restores beside a copied disk leaves that disk's old id as a missing witness. It must be forgotten with 0.5.0, before the roll.
