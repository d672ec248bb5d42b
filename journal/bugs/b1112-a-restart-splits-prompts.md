# B1112: after a node's restart, prompts lay in two racks

**Found by** an independent test of clients' records (model-run).

**How it showed.** Heads that were saved again during a restart went to any rack, and their tails stayed. 10 to 17 of 90 prompts were then cut by the loss of either of two racks.

**Cause.** A chain took its rack from its parent or its lead, and a head has neither. A block whose stripe named the silent node also went to any rack.

**Fix.** With neither, a chain goes to the rack of its first stored block, hidden or not. A block whose node can't take it tries the rest of that rack first.

**Test.** `a_prompt_that_is_saved_again_stays_in_its_rack`.

**Cost.** None.

## A next turn followed a spare

An independent test of the nodes (model-run) found that hot reads split prompts too. A chain followed its parent's copy with the lowest generation, but each disk counts its own.
It now follows a copy that is no spare, and of those one that is linked to its chain. The test is `a_conversations_next_turn_stays_in_its_rack_and_follows_no_spare`.
