# Pins: in the log, with their chains

## The problem

Of the 333 files in [bugs/](bugs), 26 were about pins, and three were open. A record kept its flag for ever, and only each
master's eviction policy knew whether the pin still held. Every pin was granted, and eviction later *lifted* some by sampling,
under five kinds of limit, with sizes rounded to 13%. The blocks before a pin *inherited* it when a search for victims happened
to walk there, over links that no snapshot holds. A pin covered only some of an object's copies, and moved between them.

So a restart revived lapsed pins ([B400](bugs/b400-restart-revives-lapsed-pins.md)), a lift took a head and all behind it
([B408](bugs/b408-prompt-past-the-bound-loses-every-pin.md)), a new primary lifted before it knew the quotas
([B409](bugs/b409-new-primary-lifts-the-wrong-pins.md)), and any event that broke the links cost pinned prompts their heads
([B450](bugs/b450-pinned-prompts-lose-their-heads.md)).

## The rule

An object is pinned exactly when the log says so, with its chain. The catalog holds each pin's end and the block that it follows,
and counts pinned bytes and records exactly. The primary admits pins head first, and logs `Unpin`. The policy has one bit.

Only the chosen design was built. The others below were rejected by reasoning, and have no figures.

| Question | Chosen | Not chosen |
|---|---|---|
| Who names the head? | The client sends the prefix's keys with a pinning reserve | The policy's links, which are what B450 loses. A parent in every record would cost 16 bytes for each of 60 million |
| When is a pin admitted? | At the reserve, as a promise that holds room. The pin is logged in the same entry as its save | At the commit: on full disks a tail commits before its head, and takes the head's room. A second request after the save: the block can be evicted in between |
| Who checks the bounds? | The primary | The state machine, which would make `--max-records` and the arithmetic part of the log's format |
| What keeps a head's pin? | A count of the pinned blocks that follow it. `Unpin` is void while there is one | Raising every ancestor's end at each renewal, which is quadratic for a prompt saved block by block, and needs depths to order equal ends |
| Which copies? | All. Spares are dropped as surplus, never by the policy, so their bit does no harm | Moving the pin among copies, which had caused five bugs |
| Where are ends stored? | A side table in 256 shards, which a snapshot shares until one changes. An increment holds only what changed | The record's 4 spare bytes, which larger disks will need |
| Old pins | Notes, which the first primary turns into `Pin` commands | Converting them as they are read. Old snapshots differ between masters, and from the log, since the pin of a rank was never logged |

A fixed lifetime fits on top: it is one more field of `Pin`, which `Unpin` and `pinning/ending.rs` must respect, and a block that
does not fit is then declined where it is now saved unpinned.

## What went wrong on the way

- **A quarter of each lent disk cut chains at random.** Placement may put any worker's block on a lent disk. Four blocks of a
  conversation filled that disk's quarter, and its last five went unpinned while the nodes were almost empty. The quarter now
  binds only the disk's own worker.
- **A pinned chain was declined at block 160 of the 170 that fitted.** The room for a chain leaves out all pins, and then adds its
  own back. They were found by the policy's links, which break where blocks commit out of order. The request's keys now serve.
  The first try sent only the keys before the request's *first* block, which a retry of an early block made useless.
- **A promise was kept by key alone.** A small put that was given up could so have pinned a large one past the bound. Found by reading.
- **An object that had lost a copy was admitted by the copies that it had,** and counted by those that it asked for. So it passed the bound, and
  older pins ended. The oracle found that in 1 of 3,000 seeds. The first fix also promised room before any node had mounted, and failed 33 of them.
- **Keys may form a ring,** whose pins could then never end. The catalog drops the link that would close one.

## What it gained and cost

The scripts ran on real processes, on 6b3d1a5 and on this design. Those of the first three rows ran three times on each, and the rest once.

| Scene | Before | After |
|---|---|---|
| B400: live pins that outlast a restart and a flood | 8 of 20 | 20 of 20 |
| B408: the disk that a prompt pinned past the bound keeps | 0% | 24% |
| B409: a modest tenant's pins after a handover | 704 to 768 of 800 | 800 of 800 |
| B450: prompts that load whole after a node's reboot | 3 of 20 | 20 of 20 |
| After a restart of the masters, or beside large puts | 0 of 20 | 20 of 20 |
| After a drain | the cluster did not come up | 20 of 20 |

`kvkeep bench policy` prints the same figures as 6b3d1a5 for its five kinds of traffic and the public conversation trace.

With half of the puts pinned (`kvkeep-sim --pins`), 2,000 seeds made 125,000 pins and ended 601, with no violation. The oracle notices if every pin is
granted, or if the policy hears of a pin only from the log. No ordinary plan of 400 showed that second race: it took full disks, busy clients and a slow log.

It did not make the code smaller. It took 1,220 lines out of `crates/core` and put 1,228 in, where a saving of 450 had been estimated. The estimate had no
links, ends or promises, and no way to take old pins over. But pins now lie in five files of their own, and eviction has none of their logic.

The earlier pin now wins, so tenants without quotas can crowd each other out. With 2 million pins in chains of 32, on a machine that others
kept busy, and one run each:

| The table | Memory for a pin | Applying a `Pin` | Loading the snapshot | The same with no pins |
|---|---|---|---|---|
| B-trees, loaded by replaying each pin | 185 bytes | 2.4 µs | 9.8 s | 0.10 s |
| Hash maps, loaded in one pass (kept) | 252 bytes | 2.1 µs | 4.6 s | 0.22 s |

A pin takes 59 bytes of a snapshot. One thread loads them, so before a fixed lifetime makes pins common, that should be spread over the shards.

An upgrade from 6b3d1a5 was run once with three masters, of which one had an early snapshot, one a later one and one only the log.
All 180 pins outlasted a flood under each of them as primary. That run had no unpinned head and passed no bound, and either of those cut prompts
([B530](bugs/b530-upgrade-cuts-pinned-prompts.md)).
