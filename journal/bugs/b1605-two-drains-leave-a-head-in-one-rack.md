# B1605: two drains left a shared head in one rack

**Found by** an independent test of this round's fixes (model-run).

**How it showed.** With a drain in each of two racks, up to 5 of 12 shared heads lost their second rack.

**Cause.** A new copy replaced whichever draining copy came first, which could be the other rack's.

**Fix.** It replaces the one in its own rack.

**Test.** `drains_of_both_copies_of_a_shared_head_leave_it_in_two_racks`.

**Cost.** None.
