# B470: a prompt that is saved in steps loses its head

Open. **Found by** a test of pinned prompts (model-run), as a lead. 6b3d1a5 has it too.

**How it shows.** A quota of 6,000 blocks is full of lone keys that were never read. Three prompts of 1,000 blocks are saved side by side, 64 blocks to a call. Each ends with 936 blocks stored, and its first 64 gone.

**Cause,** by reading. Until it has evidence, the policy values a chain that has just grown by 64 blocks at 0.15 of a lone key. Each call ends its chain, so between calls no save is under way, and the first
step is evicted. The next step's parent is missing, which passes for a parent that has yet to commit. So that step and all later ones are kept until their deadlines, though nobody can reach them.

**Weighed, and not built.**

| Way | Why not yet |
|---|---|
| Keep every chain for a second after its last commit | A small cache can turn over in less, and the search for victims would then pass over nearly all of it. That was the [collapse](../room.md) under overload |
| Protect a block only while its parent is reserved or waits | The unreachable steps would go sooner, but the prompt would still not load |
| Decline a block whose parent is gone | An engine that holds a prompt's head itself saves only the rest |
| Let a caller say that more of the chain will follow | It needs a new argument in each client and adapter. It is the likeliest fix |

**Script.** `tests/known_bugs/disks/stepped_save_loses_its_head.py`.
