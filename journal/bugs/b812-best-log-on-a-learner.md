# B812: no election while a learner has the best log

**Found by** the simulator, with `--packed --keeps --encrypt` 10563400 at cce27b73.

**How it shows.** All five masters are up and `recovering`, and none is elected. They name no master that they wait for.

**Cause.** The primary stores that a learner becomes a voter, and is cut off before any other has that entry. Another master wins, and all lose power when only the learner has stored
the winner's first entry. Each election now needs every voter. The old primary refuses the other three, whose logs are shorter. It needs the learner's vote itself, and the learner's log is later. The learner does not stand.

**Fix.** A learner stands once it has been refusing polls for eight election timeouts. It needs the same votes as a voter would, and has none of its own.
The model of elections has always let any master stand, so this changes no rule that safety rests on.

**Test.** `masters_elect_a_primary_though_a_learner_has_the_best_log`.
