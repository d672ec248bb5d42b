# B1560: a note on a departed disk ended keeps and sharing (transformers)

**Found by** an independent test of the adapters' fixes (model-run).

**How it showed.** After the lender that held the probe's note had left, every `save(keep=)` returned 0, and twins no longer shared. It came from B1213's fix, and was never released.

**Cause.** A note that can't be read was no longer replaced, and nothing took its place.

**Fix.** A model may have several notes. A worker that finds no close one adds its own under the first key that is known to be free. It saves under the first close note and looks under all, so nothing is orphaned if a disk returns. A running worker puts its note back.

**Test.** `test_a_note_that_is_away_is_not_replaced`, `test_a_worker_puts_its_note_back` and `test_a_prompt_is_loaded_under_whichever_note_it_was_saved`.

**Cost.** While a model has several close notes, a load makes one more lookup for each. With 32 notes hidden at once, keeps are declined.

[B1630](b1630-a-worker-forgets-its-note.md) later did away with the notes, and replaced these tests.
