# Leads that nobody has followed

Independent tests of 0.5.0 (model-run) saw each of these once, or found it by reading. None has a script. [The engines' leads](engine-leads.md) are apart.

| Part | Lead |
|---|---|
| Pins | A pin lapsed after 32 minutes, though it was read by `read_into`. So did one that saves only built on |
| Keeps | By reading, a keep stays on a lent disk if the nodes were dormant or cut off when it was confirmed |
| Drains | A drained disk held 26 blocks again after its node restarted, probably by adoption |
| Saves | Beside floods, 43 of 214,868 saves were `SAVED` while the blocks that they had just loaded were evicted |
| Quotas | A node's 3 s reboot under another tenant's flood cost a tenant at 78% of its quota 13 of 318 blocks. Shares shrink while a node is away |
| | With `copies=3` on uneven hosts, a tenant at two thirds of its quota lost objects to its own saves |
| Masters | By reading, `masters remove` does not wait for its change to commit |
| Kubernetes | By reading, `helm upgrade` may roll a master, a node and a witness at once |
| Commands | `forget` of a moved disk's old id counts objects that are not lost. Under `history_lost`, `purge` blames the witnesses. Ctrl-C during `backup` leaves a hidden file |
| transformers | `device_map="cpu"`, and turning gradient checkpointing on and off, change the keys. That costs only misses |

## Earlier sightings

| | Tried again |
|---|---|
| K53, a save declined for no known reason | In 2.0 million answers, each declined save that was printed named an offline block |
| K54, a load that gave up on a block after 50 ms | Not tried |
| K55, a get of 110,000 keys that ran out of time | One of 90,000 keys took 10 to 12 s with a node down |
| K56, a save that waited 5 s at a quota | On a slow link none took over 0.91 s |
