# B90: a hung drive kept its seat, and `status` did not say why removes stopped

**Found by** an independent test of the fixes of the witnesses (model-run).

**How it showed.** Of three nodes, one drive hung and then another node died. Removes failed, no problem named the witnesses, and a put waited
out its deadline and blamed the room. Had the first been dead, removes would have gone on.

**Cause.** Only dormancy cost a seat or counted as missing, and a hung drive's node goes on sending heartbeats.

**Fix.** A drive that takes no writes counts as a dormant one does, for its seat and for `witnesses_missing`. A put that needs witnesses who are
away fails at once, and says so.

**What was given up.** Two faults of three nodes stop removes, now whether the first is hung or dead: see [B84](b84-two-witnesses.md), whose fix
rules out the alternative. So the tester's script, and its control, can't pass. In their place are `a_hung_drive_gives_up_its_seat_as_a_dead_one_does`,
with five nodes, and `status_and_puts_say_when_a_hung_drive_and_a_dead_node_leave_too_few_witnesses`.
