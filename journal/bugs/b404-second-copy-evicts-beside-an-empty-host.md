# B404: a put with several copies evicts while the room is on too few hosts

A limit, in [docs/limits.md](../../docs/limits.md#what-no-rule-prevents). **Found by** an independent test of the core (model-run), as a lead.

**How it shows.** Three hosts were filled to 78% while nodes restarted, and in 4 of about 80 runs a few objects were evicted. In the one that was traced, two hosts were 97% full and the third 46%.
It shows every time if an empty host joins two full ones.

**Cause.** The first copy takes the host that has room. The second needs another host, and all of those are full, so one evicts.

**Why it stays.** If every object has two copies and one host is larger than the others together, no placement can use its room. Elsewhere the ways out were considered, and none was built:

| Way | Why not |
|---|---|
| Decline the put | A full cache would store no such object once one empty host had joined it. [B73](b73-large-puts-declined-beside-a-larger-host.md) was that |
| Move a victim to the host with room, where it has no copy | kvkeep moves nothing between hosts to even them out. Each such put would wait for a copy across the network |

[Room](../room.md#room-on-too-few-hosts-b404) has the argument.

**Test.** `a_second_copy_evicts_only_its_size_beside_an_empty_host`.
