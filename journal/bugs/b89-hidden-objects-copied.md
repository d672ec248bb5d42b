# B89: hidden objects were copied for ever during a stalled roll call

**Found by** an independent test of the fixes of the witnesses (model-run).

**How it showed.** A replacement node wrote 2.2 MiB a second for 1 MiB of objects, and `status` blamed the nodes.

**Cause.** The log refuses a copy of an object in doubt, and repair did not ask before it ordered one.

**Fix.** Repair, drains and spares ask the log's own question first, and `copies_stuck` names the witnesses as the reason.
Test: `hidden_objects_are_not_copied_until_they_are_back_in_sight`.

**Cost.** Such a copy is tried again at the next audit, up to 5 s later.
