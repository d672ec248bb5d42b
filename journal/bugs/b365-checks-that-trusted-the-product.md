# B365: checks had come to trust the product, or had narrowed

**Found by** a review of the changed tests (model-run), by reading.

**How it showed.** Each mistake below was put into the product for a trial. The earlier test passed with it, where that is given.

**Cause.** When a fix changed a rule, its check was given the product's own word for the exception, or lost a case.

**Fix and tests.**

| Check | Now | Mistake | Before | After |
|---|---|---|---|---|
| The simulator's lingering disks | Judged by the orders that the disk has had | It lingers untold | 0 of 100 seeds fail | 20 |
| | | It lingers after it has stopped | 0 of 100 | 5 |
| The fuzzer's excuse for a liar that has left | Counts restarts, fences and seats itself | `has_half` needs over half | 0 of 1,000 scripts | 14 |
| The oracle's `check_forgetting` | Knows from the log when either panel is enough | `has_majorities` needs both | No test | Its test fails |
| The longest chain | Just nine tenths fit, and none is declined while there is no disk | One byte less, or no disk gives no room | Every story passes | The new story fails |
| Emptied masters (`--emptied`) | Left alone in most runs | They recover unforced | 0 of 60 seeds | 30 |
| | | A disk joins another cluster | 0 of 100 | 25 of 60 |
| Early values (`--lender-first`) | Reached in most runs, where 2 of 800 did | `awaits_lenders` is never true | 0 of 60 | 5 of 200 |
| A rollback from five masters to three | Tested without the hook, and with one that fails | The count restarts the masters, or the hook runs last | No test | Each test fails |

**Cost.** 120 more seeds, and two minutes in the `deploy` stage.

**Left.** No simulated run begins with a log that names no witnesses, so the rule for either panel is checked on a log that the test writes itself.
The fuzzer's operator still forgets a liar in about one script of a hundred, since puts rightly wait for a panel that is mostly liars.

**Guessed wrongly.** Two seeds of `--emptied` first failed because a put waited for ever for a lent disk that had stopped. The real client gives such a disk up, and the simulated one now does too.
Seeds 812 and 860 failed by the new check itself, which gave a disk to a cluster as soon as a fence was sent. In one the fence never arrived, and in the other the disk went back to a copy from before it.
A disk now belongs to a cluster once it has answered a fence, and to none after such a copy.

**A second review** (model-run, by reading) found the changes as strict as before, but for two.
A read of a disk that had leave to linger passed although the disk did not linger. It needs both again.
And no test showed that the real client gives up a stopped disk. `a_lender_whose_disk_has_stopped_for_good_puts_on_a_node` does, and fails without that rule.
