# B211: draining one node of two left a single witness

**Found by** an independent test of the core (model-run).

**How it showed.** One node of two began to drain, and the other died. Removes failed, and so did puts of keys that had had a value, even after the drain was cancelled.

**Cause.** [B160](b160-drain-leaves-two-witnesses.md)'s fix kept draining disks only where they made up three hosts.

**Fix.** A draining disk that holds objects sits wherever it widens a panel of under three hosts. Test: `a_draining_node_of_two_keeps_its_seat_while_it_holds_objects`.

**Cost.** Until it is empty, a restart of the masters needs both nodes, as it did before the drain.
