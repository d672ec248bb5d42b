# K25: three masters wait although two are running

**Found by** the project's own notes. A review of the promises (model-written) called it weaker than a standby that simply takes over.

**How it shows.** Every call is `UNAVAILABLE` until one particular master returns, or an operator runs `recover`. Nothing is lost.

**Cause.** The [rejoin rule](../master-rejoin.md), by design. A restarted master can't tell whether its disk is current, so its vote counts only when every voter takes part.

**Not changed.** This file is by reading the journal and `crates/core/consensus/tests/model.rs`, and by one new search, for case 4. *Safe* means what the model checks: with one bad
disk at a time and no trust in clocks, no committed entry is lost.

| Case, with A away | Is waiting the only safe choice? | Evidence |
|---|---|---|
| 1. A and B die together, and B returns | Yes | The two runs below. The model loses an entry if B and C may elect (`ColdMajority`) |
| 2. A is frozen or cut off, and B restarts before A is demoted | Yes | The same. B and C are in the state of case 1 |
| 3. All were off, and A never returns | Yes | The same runs, with C restarted too, which tells it nothing more. The model has no search that starts here |
| 4. A is a voter, and fails after B was demoted. B returns, and C never restarted | Yes | The runs below. The model fails under 0.2.0's rule (`LearnerReplacesVoter`), and also if restarts wait for the learner (`ReplacesButAwaitsLearners`) |

## Cases 1 to 3

In one run, B comes back with its disk as it was. In the other, A and B first commit an entry that C never gets, and B comes back on a copy of its disk from before.
If C was leading, they first elect A while their messages to C are delayed. B and C are in the same state in both runs, so a rule does the same in both. In the second,
going on loses a confirmed put or remove, with one bad disk.

That argument covers every rule. The model only confirms it for one: `every_shortcut_fails` requires some trace that loses an entry, and not a trace for each case.

## Case 4

A and C are the voters, and B is the learner. C can't tell whether A is dead or only cut off from it. Suppose that a voter which has not restarted may go on with the learner.

In one run A is dead, B returns, and C goes on with B. In the other A is cut off from C. B first returns within A's reach, so by the same rule A goes on with B, and they confirm a put or a remove. Then B comes back within
C's reach, on a copy of its disk from before. C and B are in the same state in both runs, so they go on in both, and the second loses what was confirmed, with one bad disk.

So a rule can give that right to at most one of the two voters, chosen beforehand, and must wait whenever that is the one to fail. Say it is C's. Let C and B commit without A, let C come back on a copy of its disk from before, and let B be out of
reach when A returns. A and C then see just what they would see had B stayed dead and both of them restarted. So even that half of case 4 would cost the promise that a group with one master gone for good can restart.

An earlier version of this file said that giving up that promise would make all of case 4 safe. The model refutes it in seven steps, in which the learner forgets one voter's election and backs the other's.

## What is not shown

- **That waiting is needed to keep wrong bytes out.** The [witnesses](b27-removed-value-returns.md) now do that after lost history. So the masters could go on by themselves, as `recover` does
  with an intact majority, at the risk of losing confirmed saves or the whole cache. Waiting keeps the promise that no fault loses a saved object. Going on was not tried.
- **Anything beyond the model's bounds,** which are a few elections and restarts. It checks safety, and never that the group makes progress.

**Tests.** `every_shortcut_fails`, `two_stale_masters_wait_for_the_one_that_knows_more`, `when_two_die_and_one_returns_an_operator_can_go_on`,
`a_learner_takes_no_voters_place_so_one_bad_disk_loses_nothing` and `five_masters_go_on_where_three_wait`.

**Cost.** Availability. Five masters go on in cases 1, 2 and 4, and wait in case 3 too.
