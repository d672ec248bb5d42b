# B1109: spares never left, and puts evicted other objects

**Found by** an independent test of the nodes (model-run).

**How it showed.** Twenty seconds after the last read, 74 of 80 spares were still there. Another tenant then lost 50 of its 170 objects. It took hot objects on a lent disk, or racks and a handover.

**Cause.** A node's copy never went for a lent one. And a new primary took each spare in a second rack for a shared head's copy.

**Fix.** A known spare may go for a lent original, unless it is pinned. That drop is logged as a move, which every release applies alike.
Briefings carry the changes to the spares in a new field, and retell 16 others each time. A new primary takes over what it heard from its predecessor.

**Test.** `a_nodes_spares_of_lent_objects_go_when_they_are_unread_or_puts_need_their_room` and `spares_are_still_the_first_to_go_after_a_handover`.
The simulator forbade any drop of a node's last copy as surplus. It now allows that only for an unpinned object whose put placed it on lent disks alone.

**After all masters restarted,** no briefing was left, and a spare in a second rack passed for a head's copy again. So level 2 logs `SetSpare` in the entry that adds a spare, and snapshots of version 11 list the spares.
Finishing the upgrade logs those that the primary knows, and briefings then carry none. Log entries keep version 10, so the way back stays open until then.
A bit in the record was weighed. But a spare can become an ordinary copy, and increments would have needed a further list for that.
The tests are in `stories/racks/spares.rs`.

**Cost.** A new level. Each spare takes a command, and 48 bytes in each snapshot and increment.
