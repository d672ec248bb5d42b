# B1995: `masters add` of a trial's spare that was restarting stopped the real cluster

**Found by** an independent test of the operator's tools (model-run). It was what [B1910's fix](b1910-adding-a-trials-spare.md) had left.

**How it showed.** The spare started after the command. The real masters stood down for it, the command exited 0, and every object missed.

**Cause.** A newcomer that did not answer passed every check, since it might be starting.

**Fix.** The command waits for it to answer, for up to `--timeout`. Otherwise it changes nothing, and exits with 4.

**Test.** Each trial in `cli/tests/operations/backups.rs` ends by adding a spare that is down, which failed before the fix. The tester's script passes in all three of its forms.
Two tests in `membership.rs` had added a master that was not running. One now starts it and then empties it, and the other adds it by a bare request first.

**Cost.** The machine that runs the command must reach the new master.
