# Earlier testers' scripts on 0.4.0

Testers of c63b927 and 6b3d1a5 (model-run) left a script for each fault that they found. The project's own tests were written with the fixes, so these are a second opinion.
They ran again on a release build of cce27b73, as real processes on ten cores of a busy machine. The two Rust programs were built from a slightly later commit.

**Of 238 runs, 226 passed unchanged. None lost data or gave a wrong answer.** A harsher variant of one found [B880](bugs/b880-padding-fills-a-slow-link.md), an outage.

| Scripts | Runs | Passed unchanged |
|---|---|---|
| B1 to B42: store, clients and operators | 150 | 144 |
| B2 and B18 to B26: tensors and real engines on the CPU | 40 | 40 |
| Other variants of those | 9 | 8 |
| Cut files, purges and pins | 10 | 10 |
| Racks, slow standbys, tenants and large drives | 8 | 7 |
| Engines' keys and loads, judged by what they print | 13 | 12 |
| Overload and ceilings | 8 | 5 |

## Those that did not pass

Seven could not set their scene, since the behaviour has changed by design. One called a method that has been replaced. Each was adapted and run again.

| The script | Why it stopped | Adapted |
|---|---|---|
| Reads hot objects at the record limit (two scripts) | It waits for spares past the limit, which [B3's fix](bugs/b03-reads-alone-evict.md) no longer makes | Spares fill the 2 and the 12 free records, and every object hits |
| Drains onto a disk with a small write budget | The drain [waits for the budget](../docs/operations.md) | The disk takes 0.2 MB in 40 s, the command says why it waits, and every object hits |
| Shrinks the masters to one, and starts a node late | Its client lists two removed masters of three, which is the open [B165](../README.md#known-issues) | With a current list, every object hits |
| Reads a new value, and then the old one after a restore | A value is [withheld until it is witnessed](../docs/recovery.md#lost-history), so the new one never shows | The put is `UNAVAILABLE`, and only the old value is ever read |
| Restores one backup twice, with `recover` after each | It waits for `history_lost`. The masters now elect no one, and say that the cluster was recovered without them | `recover` succeeds, and puts are saved |
| Runs `recover` across a partition | `recover` refuses | With a false `--nodes-lost`, each side serves its own value. That is [a stated limit](../docs/limits.md#what-no-rule-prevents) |
| Asks the cost model about a local head with a slow tail | `best_load` has replaced `pays_to_load` | It chooses the local head |

Four failed.

| The script | What it saw | Cause |
|---|---|---|
| Stops four of twelve nodes, chosen to be four of the seven witnesses | 528 of 640 blocks load. The rest can't be saved again until the nodes return | By design: that takes [half of the witnesses](../docs/recovery.md#lost-history). With [`--rack`](../docs/racks.md) and one rack of three stopped, all 640 load |
| Loads one object of 40 MB, and the same bytes as 20 | The one takes 3.9 times as long. It allows 1.5 | A gap in speed: one object crosses one node's link |
| Makes one block in 16 a 40 MB one, at equal bytes | 77% on time, against 97% | Probably the same gap. The busiest link is 92% used, against 71% |
| Reads one hot prefix from full disks of 50 MiB | 66, 94, 68 and 100% on time in four runs. It asks for 90. With room: 97, 93, 99 and 100% | **Not found.** The poor runs count one spare, and the others two and three. [An earlier run](spares-on-full-disks.md) had 8 or 9, so this may be a regression |

## What a pass shows

- The slow standby's script passed without its fault, since the log now takes 1.7 Mbit/s and its link has 2.5. It passed again with a larger log, and at 1.2 Mbit/s. At 0.7 it showed B880.
- In 19 engine scripts the reader loaded nothing. That is right for state that differs, but those runs show no hit. Their controls were not run.
- Most scripts ran once, so a rare race could still pass.

Five benchmarks of time or CPU were left out, as were a scan of the engines' source, the prototypes and the testers' recorder. [The audit](audit.md) records histories.
