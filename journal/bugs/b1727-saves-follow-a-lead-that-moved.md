# B1727: saves went to the rack that their first had left

**Found by** the simulator, at seed 56 of `a_shared_head_is_copied_while_racks_come_and_go`.

**How it showed.** Two saves named the same absent block with `beside`, and came to lie in different racks.

**Cause.** The primary noted the first save's first grant. That write failed and went to another rack, and the note stayed.

**Fix.** A save that avoids the noted disk moves the note to where it goes.

**Test.** `saves_follow_the_first_of_them_to_the_rack_where_it_has_started_over`.

**Cost.** None.
