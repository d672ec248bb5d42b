# B1690: all that a lending server kept lay on its own disk

**Found by** an independent test of real servers (model-run).

**How it showed.** Beside three empty nodes, a server with `disk` and `keep` stopped, and its twin loaded none of its kept prompts.

**Cause.** The blocks were placed as plain puts, since the keep comes later.

**Fix.** A lender's save asks for the briefest keep if a real one will follow, so the masters place it as kept.

**Test.** `test_a_lender_saves_on_the_nodes_what_it_will_keep` and `test_what_a_lender_keeps_goes_to_the_nodes`.

**Cost.** Those saves cross the network. A save with a keep can't skip keys, so the masters take a lender's later chunks to lie nearer their prompt's head than they do.
