# Where the documents disagreed, and which promises are weaker

A review of 0.4.0's documents (model-written) listed 25 places where they disagreed, and 37 promises that were weaker than at c63b927.
The verdicts below come from reading the code, the tests and the entries that they cite.

## The disagreements

| | Question | What is so |
|---|---|---|
| D1 | Can a removed value return? | The brief says never, so each case is a bug. Those that are left are in the README's known issues |
| D2 | What drops a dormant disk's records? | The retention and `forget`. A departed disk's are also evicted first at a quota or the record limit |
| D3 | Are tensors copied? | Yes, unless the caller passes a `Span`. See W24 |
| D4 | Does a master refuse strange files? | Only in a folder that has no log, or if they are named like its own |
| D5 | Does `status` show a split behind LMCache? | Yes, since [B515](bugs/b515-split-behind-lmcache.md). The manual had gone on denying it |
| D6 | Is one address enough? | One master that is up is enough, if the rest of the list does not contradict it |
| D7 | What does `DECLINED` mean? | The block was not stored, or its keep was not given |
| D8 | What does a declined put cost? | Nothing if the masters decline it. A node that refuses it later can't undo the evictions that made its room |
| D9 | Is a pinned object never evicted? | Not while its pin holds. The page on pins now opens by saying that a pin may be refused |
| D10 | Do pins and keeps leave a quarter free? | Yes. The code was at fault ([B752](bugs/b752-keeps-fill-the-last-disk.md)) |
| D11 | Can a kept object's copy be evicted? | No. The simulator fails on any such eviction, and the sentence is gone |
| D12 | Is a quota a wall? | Yes. The code was at fault ([B1673](bugs/b1673-shared-heads-break-the-wall.md)) |
| D13 | How far does damage reach? | To the copy that it hits, which may be of a whole run |
| D14 | Does every call end by its timeout? | It waits no longer. Converting a very long call's keys and results is work, and is not cut short |
| D15 | Which mistakes raise? | All that are known before a buffer is touched. See W23. A wrong version is the caller's mistake |
| D16 | What does `recover` need? | With every master within reach and sound folders, no disk. Otherwise most of the witnesses, or `--nodes-lost` |
| D17 | Do the current folders end `history_lost`? | Yes, unless a disk has opened since |
| D18 | Is a read-only disk still read? | Until the next failover or restart. See W19 |
| D19 | Does `check --disk` pass after a crash? | Not always. It can't tell a put that was cut short from damage, since only the masters know what was confirmed |
| D20 | Does `read_into` ask peers? | It looks its key up again since [K8](bugs/k08-held-location-gave-a-removed-value.md), and the manual no longer sets it apart |
| D21 | Who adds witnesses? | `up` does. The chart does when it knows the number of nodes, which with host paths it does not |
| D22 | What counts as a lost disk? | The promise now names `--drop-hidden` and `--nodes-lost` too. An interrupted `recover` no longer drops anything |
| D23 | Does an outage extend a time to live? | Only where the clocks disagree on its length. The shorter time then counts, so that one wrong clock expires nothing |
| D24 | How many small blocks weigh one record? | The manual gives one figure, under Sizing |
| D25 | Does the reference list `beside` and the key spaces? | It does now |

## Promises that hold again

| | Promise | By |
|---|---|---|
| W18 | A crash in formatting leaves a usable file | It always held: `a_crash_at_any_step_of_formatting_leaves_a_usable_file` |
| W34 | An upgrade leaves the cache warm | From 0.4.0 it needs no stop at all |
| W35 | `status` lists every problem | `copies_short` names objects that lack a copy. `--all` and `--json` give every row |

## Promises that hold again in part

| | Restored | Still weaker, and why |
|---|---|---|
| W1 | A named cluster is not mistaken for another, a copied file vouches for nothing, and `--masters-are-current` is refused after a restore unless the witnesses' files were copied too | The rest are open bugs |
| W8 | A missing copy is reported | On full disks a dormant disk's copies are made as puts arrive. Otherwise one reboot flushed the cache ([B4](bugs/b04-repair-evicts.md)) |
| W10 | A head's second copy costs only its own tenant | Spares may pass a quota by an eighth, in free room. Counting them made reads evict ([B3](bugs/b03-reads-alone-evict.md)) |
| W11 | Copies move to a host that has the free room ([B404](bugs/b404-second-copy-evicts-beside-an-empty-host.md)) | Two copies can't share a host. A put that has waited half its time for a node evicts, and does not fail |
| W26 | A request no longer waits for a stalled LMCache server ([K18](bugs/k18-lmcache-stalls-within-a-load.md)) | A weight update does, or the server's late write could land in the weights |
| W33 | An interrupted or repeated `recover` keeps the cache | It still refuses if it can't shut the absent masters out. Two clusters would give different values ([B28](bugs/b28-two-clusters-after-recover.md)) |

## Promises that stay weaker, to prevent a worse bug

| | Weaker | What it prevents |
|---|---|---|
| W2 | A departed lender's objects go first at a quota | A tenant's quota would fill with objects that nobody can read, and its live ones would be evicted ([room](room.md)) |
| W4, W5, W13, W15, W31 | Removes, replacing puts and purges need half of the witnesses, and a full restart needs most | A removed value returned when those two sets did not meet ([B27](bugs/b27-removed-value-returns.md)) |
| W6 | A time to live may end a second late | The log counts whole seconds. To round down would lose an object early |
| W7 | A pin past the bound is not given | Granting every pin, and lifting some later, cost pinned prompts their heads ([pins](pins.md)) |
| W9 | A lower quota waits for keeps | A confirmed keep would be broken |
| W12 | A large put may be declined | It would evict many times its size ([B16](bugs/b16-put-evicts-too-much.md)), or another tenant's share |
| W14 | A starved primary is replaced | One that ran only for moments stayed, and few puts were saved ([B370](bugs/b370-core-thread-runs-for-moments.md)) |
| W16 | A master starts with other files beside its log | A backup that was left in its folder would keep it down |
| W17 | An older copy of a disk takes a new id | It displaced the original, whose later objects were lost ([B11](bugs/b11-older-copy-displaces-a-disk.md)) |
| W19 | A read-only disk does not open after a failover | It can't store the fence. After a restart it would obey a deposed primary ([fencing](fencing.md)) |
| W20 | Lenders alone need a witness | The last lender to stop hid everyone's objects ([B162](bugs/b162-last-lender-to-stop.md)) |
| W22 | One address can't outvote the rest of a list | One reused address gave another cluster's bytes ([B1](bugs/b01-another-clusters-bytes.md)) |
| W23 | A wrong size that is learned late is `UNAVAILABLE` | A call raised after it had filled other buffers ([B101](bugs/b101-late-size-error.md)) |
| W24 | Tensors are copied | A put was saved with another tensor's bytes ([B2](bugs/b02-buffers-that-move.md)) |
| W25 | Servers with the user's code share nothing without a name | Different code shared state, and gave wrong tokens ([B24](bugs/b24-patched-code-vllm.md)) |
| W29 | `check --disk` fails a file of format 1 or 2 until a node has started on it | Those formats can't tell a zeroed slot from an empty one, so a pass would be false |
| W30 | A drain may wait or fail | To end it anyway would drop objects, or call a disk empty that is not |
| W32 | A purge spares what an unreadable index block may list, and says so | It would erase other tenants' live objects ([B331](bugs/b331-purge-spares-a-restored-disks-bytes.md)). Without the bound on old purges, departed tenants would fill the masters' memory ([B434](bugs/b434-tenants-that-came-and-went.md)) |
| W36 | A writer may hold its key for an hour while it writes | A large put on a slow link never ended |

## Statements that prevent nothing

| | Why it stays |
|---|---|
| W3 | Damage drops a whole run. That is the price of [packing](run-bodies.md), and it costs misses. The damaged backup is the open bug B481 |
| W21, W37 | The earlier words were never true of very long calls, or of an index that lives in memory |
| W27 | `harmless` is an option that is empty by default. Another thread's edit is the open bug B76 |
| W28 | A model that can't be cached runs without the cache and says so, which gives no wrong token |
