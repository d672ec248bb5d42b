# Sizes that were missed

Three targets were about size, and all three were missed. No attempt was made to shrink the code for its own sake, apart from deleting what each new rule replaced.

## The core

Replacing five mechanisms with five rules was to make `crates/core`, without its tests, 1,500 lines smaller.

| Rule | Lines, by its own entry |
|---|---|
| [One panel](one-panel.md) | -301 |
| [Restored disks](restored-disks.md) | -130 |
| [Pins](pins.md) | +8 |
| [`recover`](recover.md) | +18 |
| [Room](room.md) | +820 |
| Together | +415 |

The guess that one planner and one queue would be smaller than the devices that they replaced was wrong. With the smaller fixes and the split of the files, the core went from
41,323 lines at 6b3d1a5 to 43,504 at 23ba8564. Packing, racks, levels, keeps and the work on overload then took it to about 53,300.

## The adapters

They were to be no larger, but for new models. They went from 10,251 lines to 10,987, leaving out `qualify`.

| Change | Lines |
|---|---|
| Inspecting code only to refuse, in place of fingerprints (ceb641f4) | -76 |
| Checks that remain under `model_id`, and sharing across launchers (e0dde041) | +154 |
| `keep`, `encrypt`, racks and a request's own lifetime (fc17a68c, 0b50c3db) | +190 |
| Loading what pays, and counting misses (c2058634) | +135 |
| DeepSeek V4 and context parallelism (28616982) | +113 |
| Smaller changes | +220 |

## CI

It was to fall from 35 minutes to 20, with no test dropped. At cce27b73 it took 22.5 on 32 cores. About 3 are cold builds, and most of the rest are the Rust tests, followed by the engines
and the deployments side by side.
