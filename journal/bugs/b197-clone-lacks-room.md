# B197: a clone is not handed an object that has no room on it

Open. **Found by** reading B93's fix.

**How it shows.** A large put has objects moved for it, and a clone from before that takes over. When the original returns, the large object still misses. It hits again if the original is started in the clone's stead.

**Cause.** Its record gave up its room to the reinstated copies (B175), and so has no footprint to fetch by. One that fits in none of the clone's holes is passed over too.
A fix would ask the original for the footprint, and join holes as a put does. None was tried.

**Script.** `tests/known_bugs/disks/clone_is_not_handed_a_large_object.py`
