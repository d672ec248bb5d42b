# B89: hidden objects are copied for ever during a stalled roll call

Open. Found by an independent test of the fixes of the witnesses (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **It takes.** A stalled call, objects with two copies, and a replacement node. For 1 MiB of objects it writes 2.2 MiB a second. `status` blames the nodes: they "fail to copy the object between them".
- **Cause.** `Doubts::concern_all` is false for a stalled call, so `copies.rs`, `settle`, orders copies that `Catalog::add_copy` always refuses. By reading, a drain can't end either.
- **Script.** `hidden_objects_are_copied_for_ever.py`
