# B85: a refused older copy of a disk ends a roll call, and a removed value returns

Open. Found by an independent test of the fixes of the witnesses (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Promise.** No disk in service has gone back, and the true witness is intact, so this is not what "no rule can cover".
- **It takes.** A sole master's older folder, the witness down, and an older copy of its disk started at another address. The master logs "refused an older copy", and serves the removed value at once.
- **Cause.** `roll_call.rs`, `shown`, says that a mount that will be refused is no witness, but asks only `mounts::check`. `OlderCopy` is decided later, in `mounts.rs`, `contend`.
- **Proposal.** Take a disk off `unheard` only once its mount is accepted, or refused for lost history.
- **Script.** `refused_copy_ends_roll_call.py`
