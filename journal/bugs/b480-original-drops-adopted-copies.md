# B480: a drained original dropped the records that its backup had adopted

**Found by** reading the code, and reproduced by an independent test (model-run).

**How it showed.** A drained disk's backup adopted objects, and the drain's target was forgotten. The empty original was then started in the backup's place.
All of those objects missed, also once the backup was back.

**Cause.** The backup lacked no write, so it kept the id. Its adopted copies had old generations, which the original had been given too. So the original was not behind.

**Fix.** The log keeps the last mount of each disk that adopted, and a file says which mount it last stored. One from before that is behind while an adopted record lives.

**Considered.** Comparing with the present mount needs no new state. But a node that is killed before it stores a fence would then change its id.

**Test.** `a_drained_original_costs_its_backup_nothing_that_it_has_adopted`, as a story and with real processes. The simulator's oracle no longer excuses the loss of an adopted copy.
