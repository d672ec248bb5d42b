# B1106: a long or branching prompt evicted its own head

**Found by** independent tests of runs and of clients' records (model-run).

**How it showed.** A prompt that could not fit was `SAVED` to its end, and did not load.

**Cause.** Its size or its room was reckoned wrongly, in four ways. A chain holds the whole of each run that it passes through, but only its own blocks were counted. Its depth stopped at 65,535.
Room was summed by host, though copies go to different racks. And records were turned into bytes by one run's footprint.

**Fix.** The primary adds up the runs of a chain that might not fit, in bytes, slots and records apart. It walks 4,096 runs at most for a request, and estimates the rest. Room is counted by rack too.
Greater depths go in an added field of the request, so an older client's prompt is still cut late.

**Test.** The stories in `chain_sizes.rs`.

**Cost.** More saves walk their chains: those whose depth times their largest run passes the room.
