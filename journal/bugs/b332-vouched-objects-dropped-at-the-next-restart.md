# B332: objects that an operator had vouched for were dropped at the next restart

**Found by** an independent test of [B164](b164-restart-with-every-witness-forgotten.md)'s fix (model-run). It is older than that fix.

**How it showed.** One node of four was away. The other three died, the master restarted, and they were forgotten with `--masters-are-current`. After another restart the first node returned, and all its objects missed.
The same happened with lenders.

**Cause.** The blank panel, or a tenant's heirs, waited for the doubt to end. That includes telling the witnesses, of which none was left. So the seats stayed vacant, and the next roll call was abandoned.

**Fix.** They wait only for the roll call. Test: `what_an_operator_vouched_for_outlasts_another_restart_with_every_witness_forgotten`.

**Cost.** With no node, new lenders' puts waited for the heirs, until [B336](b336-departed-heirs-stop-puts.md)'s fix.
