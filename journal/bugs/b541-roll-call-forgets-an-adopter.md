# B541: a roll call ends while another disk holds its records

**Found by** the simulator with `--turn-back`, before any release had it.

**How it shows.** A roll call has stalled. A restored disk mounts under a new id and adopts the hidden objects, and the operator forgets the old id.
The objects are then served, though no witness has vouched for them. They may have been removed.

**Cause.** The primary copied the call when it was promoted. The log noted the adopting disk, but the copy did not, so the call seemed to have no records left.

**Fix.** `holders_in` reads the log's own call too.

**Test.** `what_a_copy_adopts_during_a_roll_call_stays_hidden_when_the_original_is_forgotten`
