# B85: a refused older copy of a disk ended a roll call, and a removed value returned

**Found by** an independent test of the fixes of the witnesses (model-run).

**How it showed.** A sole master came back on an older folder while a witness was down. An older copy of that disk started elsewhere, was
refused, and the removed value was served at once.

**Cause.** The roll call struck a disk off when it asked to mount. The refusal came later.

**Fix.** A mark that proves no loss counts only once the mount has been accepted. One that proves a loss still counts at once.

**Tests.** `an_older_copy_that_is_refused_does_not_speak_for_its_witness`, and `RefusedCopyIsHeard` in the model. The simulator had excused any
returned value once any disk showed an older mark. It now needs one of that value's own witnesses, whose mount was accepted.

**Cost.** A roll call ends a round or two of the log later.
