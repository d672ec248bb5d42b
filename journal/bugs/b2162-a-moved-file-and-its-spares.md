# B2162, B2180 and B2190: a moved file keeps too many of its spares, or too few

All three are fixed. **Found by** three independent tests (model-run), of [B2101](b2101-a-restored-file-trusts-a-lent-spare.md)'s fix and of two mends.

**How B2162 shows.** A node's moved file adopts its spares of a lender's objects as ordinary copies. They outlast their use, and another tenant lost 3 or 4 of 58 objects to them. Those were neither kept nor pinned.

**Cause.** Since B2101's fix, a lent copy takes no node's place, and an adopted copy is never marked as a spare.

**What failed.** Two mends had the file drop those spares, as it did before B2101's fix. Each lost 7 or more of 12 kept objects if the worker left before the repair, so both were undone.

| Mend | What it lost |
|---|---|
| Drop every spare of a lent object | A keep that had counted the spare as its copy on a node (B2180) |
| Drop it unless the object is kept or pinned | A keep that was made just after the move, and counted the spare that the silent old id still listed (B2190) |

A right fix would adopt the copy as a spare, which takes a new field in the log.

**Tests.** `a_restored_file_keeps_its_spare_of_an_object_that_is_on_a_lent_disk` covers B2180 and B2190. Earlier forms of it showed that the first mend dropped the spare in both of its cases, and the second in one.

## How it ended

No new field was needed. The command that marks a spare follows the adoption, so the copy is kept and is still a spare. The test above covers that too.
