# B2068: a program's write was forgotten once its block left the window (vLLM)

The checksums that this mended have since gone, under [the engines' contract](../engines-contract.md).

**Found by** an independent test of [K9](k9-writes-into-vllms-kv-cache.md)'s checksums (model-run).

**How it showed.** A program cleared a full block of a Mistral between two steps. The later chunks were saved, and their hit was wrong.

**Cause.** The sums were compared only as a save began, and by then the request no longer had that block.

**Fix.** A block is also compared after the last step that reads it. If it differs, it and all of the request's later blocks are marked, as for a NaN.
To mark only that step's blocks would not do, since those in between were computed from it too.

**Test.** `test_nothing_is_saved_on_top_of_a_block_that_changed_and_then_left_the_window`, which failed before the fix.

**What that missed.** The tester's own script still got a wrong hit on the first chunk. Its write came after that chunk's save had been checked, and before the copy.
A save now compares its own blocks again once it has copied them. `test_a_block_that_changes_before_its_save_has_copied_it_is_not_saved` failed without that.
That test's first draft held the save during the engine's first step, in which vLLM compiles its sampler. On a loaded machine its control then missed, most likely as the save's 20 s ran out. It now warms the engine up first, and has a long timeout.

**Cost.** Where a program holds the engine on a CPU, each block of a window is read once more, and so is each block that is saved. The first form of that check caused [B2171](b2171-a-large-save-timed-out-on-its-checksums.md).
