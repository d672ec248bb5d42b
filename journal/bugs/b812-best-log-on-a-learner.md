# B812: no election while a learner has the best log (open)

**Found by** the simulator, with `--packed --keeps --encrypt` 10563400 at cce27b73.

**How it shows.** All five masters are up and `recovering`, and none is elected. They name no master that they wait for.

**Cause.** The primary stores that a learner becomes a voter, and is cut off before any other has that entry. Another master wins, and all lose power when only the learner has stored
the winner's first entry. Each election now needs every voter. The old primary refuses the other three, whose logs are shorter. It needs the learner's vote itself, and the learner's log is later. The learner does not stand.

**What to do.** Run `kvkeep recover` with every master up. In `an_operator_can_go_on_with_no_loss_when_a_learner_has_the_best_log`, a forced election loses no entry.

**A likely fix.** Let a learner stand once it has refused a poll, with every voter behind it. That changes the rule of election, so it belongs in the model first.

**Script.** `tests/known_bugs/cluster/masters_story.py` runs `masters_elect_a_primary_though_a_learner_has_the_best_log`.
