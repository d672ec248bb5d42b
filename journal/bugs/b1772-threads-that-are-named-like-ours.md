# B1772: the user's code was not held on a thread that was named like kvkeep's (transformers)

**Found by** an independent test of the fix of B76 (model-run). It was never released.

**How it showed.** A `BackgroundSaver`'s callback edited the model and undid that. The state was saved, and a twin answered wrongly.

**Cause.** The hold knew kvkeep's threads by their names.

**Fix.** A first mend passed the tester's script. Then [the hold was undone](b76-changes-inside-generate.md), and its tests went with it.

**Cost.** B76 is open again.
