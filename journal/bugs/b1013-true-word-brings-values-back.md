# B1013: a truthful `--masters-are-current` brought removed values back

**Found by** an independent test of the documented limits (model-run).

**How it showed.** One stale master and two empty ones were recovered with one witness of three. No folder was a backup or damaged, so the operator vouched for them.

**Cause.** With every master within reach, `recover` asked for no witness, and left the roll call to an operator who could not know.

**Fix.** If the folders can't show that they hold every commit, `recover` needs a majority of the witnesses. With `--nodes-lost` it empties the cache instead. Recording the forced election in the roll call would have needed a new level.

**Test.** `a_log_that_neither_folders_nor_witnesses_vouch_for_is_not_left_to_an_operators_word`.

**Cost, and what is left.** A restore waits for most witnesses. The flag is still accepted if they are lost between the order and the roll call, or on copied folders that elect a primary without `recover`.
