# B1594: a waiting `masters add` undid a `masters remove`

**Found by** an independent test of the recovery fixes (model-run).

**How it showed.** An address was mistyped and removed again while `add` still waited. It came back as a member.

**Cause.** Since B1402's fix, `add` repeated its request until the master voted.

**Fix.** It repeats only until the change has committed, which a ticket in the same epoch shows. If the master is then removed, it fails and says so.

**Test.** `a_waiting_add_does_not_undo_a_remove`.
