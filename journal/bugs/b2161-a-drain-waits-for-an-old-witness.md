# B2161: `drain` waits for a dormant witness that had the same address

Open. **Found by** an independent test of the fix of [B2130](b2130-drain-of-a-witness.md) (model-run), which brought it.

**How it shows.** A witness's machine becomes a data node, and the witness is not forgotten. While another node is away, `drain ADDRESS` empties the data disk, but exits 1. Nothing is lost.

**Cause.** The address also names the dormant witness, which the command takes for a moved file that may yet adopt the absent node's objects.

**What failed (B2181).** Every witness was made to count as empty. Another independent test (model-run) then started a moved data file with `--witness`, and `drain` called it empty just before it adopted 50 objects. That is worse, so the mend was undone.

**Test.** `tests/known_bugs/keeps/drain_waits_for_an_old_witness.py`.
