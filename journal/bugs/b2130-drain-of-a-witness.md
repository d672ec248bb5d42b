# B2130: `drain` of a witness said that it "was forgotten"

**Found by** an independent test that followed the manual as a newcomer (model-run).

**How it showed.** `kvkeep drain ID` of a running `--witness` node failed with "was forgotten", though `status` listed the disk. Given the witness's address, it said that this "names no namespace".

**Cause.** The status lists a witness's empty disk apart from the others. `drain` looked in both lists for an id, but only in the first for an address and while it waited.

**Fix.** It looks in both everywhere. A witness is empty, so `drain` says to stop it and forget it, which is how the manual retires one.

**Test.** `a_witness_is_found_by_its_address_and_is_empty`, which failed without the fix.

**Cost.** None.

**What failed.** The fix brought [B2161](b2161-a-drain-waits-for-an-old-witness.md), which is open. It stays, since no witness could be drained without it.
