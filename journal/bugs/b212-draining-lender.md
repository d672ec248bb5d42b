# B212: while one lender of three drained, the loss of another cost every object

**Found by** an independent test of the core (model-run).

**How it showed.** With no node, one lender was drained and kept running, another died, and the master restarted. Everything was hidden, and `forget` dropped it.

**Cause.** [B160](b160-drain-leaves-two-witnesses.md)'s fix applied only to nodes.

**Fix.** Lenders follow the same rule, at no cost. Test: `while_one_lender_of_three_is_drained_another_may_stay_dead`.
