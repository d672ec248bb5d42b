# B1013: a truthful `--masters-are-current` brought removed values back

**Found by** an independent test of the documented limits (model-run).

**How it showed.** One stale master and two empty ones were recovered with one witness of three. No folder was a backup or damaged, so the operator vouched for them.

**Cause.** With every master within reach, `recover` asked for no witness, and left the roll call to an operator who could not know.

**Fix.** If the folders can't show that they hold every commit, `recover` needs a majority of the witnesses. With `--nodes-lost` it empties the cache instead.

**Test.** `a_log_that_neither_folders_nor_witnesses_vouch_for_is_not_left_to_an_operators_word`.

**The flag itself** was still accepted if the witnesses were lost after the order, or on copied folders that needed no `recover`. The log now [notes](k2-late-disk-empties-the-cache.md) both,
and each promotion repeats the note until the roll call ends. Meanwhile only `--drop-hidden` is offered (`no_operator_can_vouch_for_a_copied_or_recovered_log_however_often_it_restarts`).

**Cost.** A restore waits for most witnesses. Masters that were moved while most witnesses were lost for good lose the hidden objects.

**What no rule closes.** The flag is accepted if copies of the missing witnesses have mounted, since that is how a whole cluster is moved. An old copy of everything looks the same,
but then the operator's word is false. The same goes for a copied folder of 0.3.0, which names no witnesses.
