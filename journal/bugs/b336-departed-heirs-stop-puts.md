# B336: with no node, puts waited for departed lenders after a vouched `forget`

**Found by** an independent test of [B332](b332-vouched-objects-dropped-at-the-next-restart.md)'s fix (model-run), which caused it.

**How it showed.** Lenders left one after another, the last died, and the masters restarted. That one was forgotten with `--masters-are-current`. A lender that started afterwards could put nothing.

**Cause.** The departed lenders took the seats, so all that later ones did depended on them. That is [B245](b245-dead-spare-inherits.md), with lenders.

**Fix.** A tenant gets a blank panel, as the nodes do in [B164](b164-restart-with-every-witness-forgotten.md). Any new lender takes its place, and each absent disk witnesses only its own objects. Heirs now sit only at an upgrade.

**Tests.** `a_new_lender_does_not_depend_on_those_that_left_before_the_last_witness_was_forgotten`, which fails without the fix, and three more searches of the model. The script passes, and B332's test is unchanged.
The simulator's oracle now allows lenders a blank panel too, on the same condition.

**Cost.** The keys of every absent lender wait until it returns or is forgotten, even once those that left last are back. A backup from while the panel is blank names no disk, so [B163](b163-newer-folder-put-back.md) applies to it, as it did with nodes.
No fix avoids that, since a restart of that folder must take a new lender's puts. The entry that seats the panel is of version 7.

**Not taken.** Counting the operator's word as telling the witnesses. The next restart would stop the puts again, and hide the new lenders' objects.
