# B385: a lender that was restored in place could not put for a lease

**Found by** an independent test of the fixes for disks (model-run), as a lead, and then shown on the real programs.

**How it showed.** A worker stopped, and started again on an older copy of its lent file. Its puts were `UNAVAILABLE` for ten seconds, beside a healthy node.

**Cause.** A lender has a new address at each start, so its older copy first waits out the original's lease. That counted as mounting, and a put waits for its own disk to mount.

**Fix.** Meanwhile its puts go to other disks. With none, they wait as before.

**Test.** `a_lender_that_was_restored_in_place_puts_on_a_node_while_it_waits_out_the_lease`, which fails without the fix. `a_lender_whose_file_lingers_puts_on_a_node` had counted on that wait to set its scene, and now waits for the mount itself.

**Cost.** None.
