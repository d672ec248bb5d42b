# Puts that stored nothing evicted

**Found by.** The project's own records, and independent tests of stress and of leads (model-run).

**How it showed.** One burst of puts that timed out took half of each disk, or all of a quota, an index or a small record limit.
Puts with more copies than hosts evicted before they were refused. Records passed `--max-records` by up to 59%.

**Cause.** Reservations drove eviction, with a bound only on a disk's bytes. The quota and the first copy evicted before the other
copies had a host. A put under way counted as one record, whatever its copies.

**Fix.** Commits win back headroom, and a small debt is carried until it covers a victim. The puts that wait or are under way may
hold 5% of a full disk, index or quota, or else one goes alone. Every copy's host and write budget is checked first. Copies under
way count toward the record limit, which they may pass by at most 4,096.

**Tests.** The stories in `wasted_puts.rs`.

**Cost.** On a full disk or quota that holds under a few hundred objects, fewer puts run at once, and a writer that stalls keeps
others waiting until its deadline. A put with several copies is placed twice.

**Left, or guessed wrongly.** The first version never cleared a debt that was left over, so disks evicted after an empty one had
joined. Two existing tests caught it.

The claims of puts that had given up could come to hold all of the headroom, which stopped the ballast of `bench fleet` for a second
at a time. Claims now hold a hundredth of a disk, or room for a few puts.

A last block that the policy holds worthless was then evicted by its own commit, which the control of another script showed. The
policy now passes over it once: `a_last_block_is_not_evicted_to_pay_for_its_own_commit`.
