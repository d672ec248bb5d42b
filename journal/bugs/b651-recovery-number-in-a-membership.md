# B651: a membership with a recovery that can't be stored stopped the master that received it

**Found by** `extreme_numbers_in_messages_cause_no_panic`, at its first run. In MessagePack a small number is one byte, so the test that changes single bytes no longer made large ones.

**How it shows.** A faulty master appends a membership whose recovery number is zero and has an id. Its standby panics with "to_raft encoded it". No sound master sends one.

**Cause.** The stored form uses the number's top bit to say that an id follows, and that bit alone marks an old list. The wire can carry any pair, and a membership's was not checked.
The first guess was a number of 2^31 or more. That can't be stored either, but refusing it left the test failing.

**Fix.** `recovery::can_store` refuses both: in the membership of an entry or snapshot, in `Force`, and in a peer's prevailing recovery.
