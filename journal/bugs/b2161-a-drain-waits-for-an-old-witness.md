# B2161: `drain` waits for a dormant witness that had the same address

Fixed in 0.6.0. **Found by** an independent test of the fix of [B2130](b2130-drain-of-a-witness.md) (model-run), which brought it.

**How it shows.** A witness's machine becomes a data node, and the witness is not forgotten. While another node is away, `drain ADDRESS` empties the data disk, but exits 1. Nothing is lost.

**Cause.** The address also names the dormant witness, which the command takes for a moved file that may yet adopt the absent node's objects.

**What failed (B2181).** Every witness was made to count as empty. Another independent test (model-run) then started a moved data file with `--witness`, and `drain` called it empty just before it adopted 50 objects. That is worse, so the mend was undone.

## How it ended

If the node at the address has opened all of its files, a dormant, empty disk there is not one of them. A moved file that runs with `--witness` is not dormant, so B2181 does not return.

**Test.** `an_address_names_no_empty_disk_that_its_running_node_has_left_behind`.
