# The last checks of 0.5.0

[docs/figures.md](../docs/figures.md#faults) has the headline counts. All of this ran on one machine, at load averages of 60 to 265.

## The record

An independent tester (model-run) ran every mode of [the recorder](../tests/recorder/README.md) on a release build of 85ebe3e0, with `resave_pins` on.

| Tool | Runs | Checked | Faults and commands | Flags |
|---|---|---|---|---|
| The recorder | 15 | 11,537,599 answers, and 2,505,781 bodies | 1,868 | Three calls returned 0.31 to 0.37 s late, and one save was `DECLINED` with no fault. Starvation is likely, but was not shown |
| `lockstep.py` | 21 | 83,398 blocks | 124 | Two runs lost objects to a node's reboot. That was B2075, a regression, which was then fixed |
| Another tester's checker of keeps | 7 | 24,082 checks | 176 | Four keeps left with their lender. In reruns that happened only past the nodes' limit on keeps, as documented |

The checker can fail. It caught all 94 planted violations, and flagged 34,814 in one run of 0.4.0. It excused 6 broken chains of 59,155, which fits B470 and B2021.
It excuses most misses on full disks, so it missed B2075. It does not check scale, power cuts, clocks, write budgets, drives' errors, a pin's lifetime, fairness, other clusters,
the Rust client, engines, upgrades, backups, deployment or most of security.

**The testers never ran dry.** Each group of them found new bugs, many of which came from the fixes before. No new tester tried the mends of B2088 to B2090.

## The record after the last fix

Another independent tester (model-run) repeated it at 1126a407, and found B2094 to B2096. [The figures](../docs/figures.md#faults) have its counts.
Four of its eight runs of the recorder raised seven flags, at load averages of up to 175. None is explained.

| Flags | What was seen |
|---|---|
| 2 | A lent disk had 65 objects after `drain` had succeeded, amid its lender's restart and a failover. It may have adopted old copies. That could not be repeated |
| 3 | A call was `UNAVAILABLE` under one fault |
| 1 | A call returned 0.31 s late |
| 1 | A save was `DECLINED` with no need |

## The earlier testers' scripts

A wrapper ran `init` once for named masters.

| Scripts | Commit | Passed | The others |
|---|---|---|---|
| Those that need no engine, but for four heavy ones | 1126a407 | 289 of 293 | B163, K2 with `--minority` and K15 are open. B1201 needs criu, which does not start on this kernel |
| Their controls | a5866786 | 291 of 293 | B1201 as above. B1306 lacked an image to run |
| The heavy ones, of B15, B29 and B1315 | 85ebe3e0 | 0 of 4 | The machine was too busy for two to set their scenes, and two were stopped. B1315's passed on a5866786, with today's limit on records |
| Those that need an engine, without their controls | a5866786, or a later build if adapted | 63 of 65 | Two of B1213's look for a note that no longer exists |

Twenty-one scripts were adapted, since a fix kept them from setting their scenes. Most now accept a refusal where they had required a step to work.
[A review](review-of-checks-and-arguments.md) found three of them weaker, for B1208, B1212 and B1303's pinned heads. Three more pass on any refusal, and two sleep where they had waited for the fault to show.

## The scale model

A comparison with 0.4.0 at a19717ce gave 74 to 80% on time for 0.4.0, and 63 to 97% for 0.5.0, while the machine's CPUs waited up to 314 s a run for their host.
It was repeated once, at 7b9cd479, with waits of at most 43 s. That gave 96.8 to 97.3% for 0.4.0, and 96.8 to 97.1% for 0.5.0. The figures page has the medians of the repeat.

## Gets and puts

The figures page gives the comparison at e736eca4, whose three runs are here. The third run of 0.5.0 waited 31 s for its host's CPUs, and the others at most 11 s.

| Measure | 0.4.0 | 0.5.0 |
|---|---|---|
| Gets, GB/s | 3.83, 4.08, 3.87 | 3.70, 3.74, 3.63 |
| Puts, GB/s | 3.29, 3.76, 3.46 | 3.41, 3.37, 3.06 |
| Puts a second onto full disks | 50,412, 53,528, 54,567 | 49,176, 53,447, 42,417 |
| The same at a quota | 29,143, 31,477, 30,861 | 29,341, 29,379, 26,077 |

On another machine, a19717ce had matched 0.4.0: gets were 10.4 GB/s against 10.2, puts 7.4 against 7.6, and puts onto full disks 54,900 against 54,800.
So the last fixes may cost up to 8%. Three runs can't tell that from noise.
