# Leads that nobody has followed

Independent tests of 0.5.0 (model-run) saw each of these once, or found it by reading. None has a script. [The engines' leads](engine-leads.md) are apart.

| Part | Lead |
|---|---|
| Masters | After a restore, two new nodes and a drain, a late disk's second `recover` still emptied the cache (K2) |
| Clients | With the primary and one standby both cut off, some calls ran out their 5 s (K19) |
| Kubernetes | By reading, `helm upgrade` may roll a master, a node and a witness at once |
| Commands | `forget` of a moved disk's old id counts objects that are not lost. Under `history_lost`, `purge` blames the witnesses, `forget` takes a disk whose node is running, and `status` names a lender's tenant by its hash |
| transformers | `device_map="cpu"`, and turning gradient checkpointing on and off, change the keys. That costs only misses |

## Earlier sightings

| | Tried again |
|---|---|
| K53, a save declined for no known reason | In 2.0 million answers, each declined save that was printed named an offline block |
| K54, a load that gave up on a block after 50 ms | Not tried |
| K55, a get of 110,000 keys that ran out of time | One of 90,000 keys took 10 to 12 s with a node down |
| K56, a save that waited 5 s at a quota | On a slow link none took over 0.91 s |
| A drained disk held 26 blocks again after its node restarted | It adopts its old copies while the new ones are away, and then drains again. Nothing is lost: `a_drained_disk_serves_its_old_copies_only_while_the_new_ones_are_away` |

## The earlier testers' scripts

The 297 runs that need no engine were made on a release build of 6ff24334, on a busy machine, without their controls. A wrapper ran `init` once for named masters. 264 passed.

| Scripts | Why they did not |
|---|---|
| B163, K2 (two), K15 | These are open |
| B1105 | [One last block was evicted](bugs/b1105-a-save-evicts-its-own-chain.md) |
| B1315 | It has the old limit on records written in |
| B1003 (two), B1013, B1 (two), B163, B490 (two), K49, B1404, B3, B8, B14, B27, B28, B41 | They could not set their scenes, by reading because the behaviour has changed by design |
| B1301 | By reading, it starts a sole node without the witnesses that `up` now adds |
| B1303, for pinned heads | One of its pins is refused, which was not traced |
| B1201, B1306, B1401, K6, B2 | They need criu, a Python package or another build, which this run lacked |
| B15, B29 (two) | They ran out of time |
| B42 | It saw other errors than `ResourceError`, probably because its unprivileged user could not enter the temporary folder |
