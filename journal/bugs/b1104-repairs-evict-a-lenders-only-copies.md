# B1104: repairs evicted a restarting lender's only copies

**Found by** an independent test of the nodes (model-run).

**How it showed.** With 8,000 of 10,000 records and no puts, a lender was away for 15 s. It lost 509 of its 3,000 one-copy objects.

**Cause.** Stand-ins took the records past the limit, though they count toward none. Any record of a departed disk was then evicted for them.

**Fix.** Extra copies push out only spares, and departed copies that have their stand-ins. Other departed copies go only when the counted records are over the limit.

**Test.** `stand_ins_evict_none_of_a_restarting_lenders_only_copies`.

**Cost.** One more scan of each departed disk, when extra copies reach the limit.
