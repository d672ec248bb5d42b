# B2081: prompts that several workers save at once outlast hot ones

Open. **Found by** an independent test of the core (model-run). 0.4.0 has it too.

**How it showed.** Three or more workers saved each new prompt at once, with their own endings. A hot set went from 320 blocks to 0. The cache must turn over within the calls' timeout.

**Cause.** By reading, each block that is stored before its parent is marked as growing, but only one child of a parent is remembered, and unmarked when the parent comes. The others stay marked until their deadlines.

**Fix.** None has been tried.

**Test.** `tests/known_bugs/room/one_prompt_from_several_workers_flushes_hot_ones.py`.
