# B86: the retention empties a healthy node, with no operator

Open. Found by an independent test of the fixes of the witnesses (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Promise.** The journal says that silence never gives up a needed witness, and the simulator requires an operator for each `Abandoned`.
- **It takes.** Two nodes, one away over a restart of the masters and for the retention. Every earlier object is dropped, also those on the node that never went down. With a purge meanwhile, B82 should take the later ones too.
- **Cause.** `seating.rs`, `is_missed`, asks whether half of the present panel is up. A roll call needs a majority, of its own copy of the panels.
- **Proposal.** Also spare a disk that an open call needs.
- **Script.** `retention_empties_healthy_node.py`
