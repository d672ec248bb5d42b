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

## Later records

Four more independent testers (model-run) repeated it. None saw a wrong or old value, and each found a new bug beside it.

| Commit | Runs | Answers | Faults and commands | Flags | Finds |
|---|---|---|---|---|---|
| 1126a407 | 8 | 8.3 million | 1,378 | Seven, below | B2094 to B2096 |
| 5fac019b | 12 | 9.5 million | 1,746 | Late calls in one run. Three runs broke rules that the tester then loosened, and the next tester judged two of those too broad | B2100, B2101 |
| 352ef901 | 11 | 7,210,660 | 930 | One save was `UNAVAILABLE` at a full quota, probably B2100. Those two rules were strict again | B2180, B2181 |
| be7cb032 | 6 | 3,667,135 | 574 | None | B2190 |

Six of the last 17 runs ended with `late_loads` in `status`, which nobody traced. B2190's fix came after the last record, and goes back to the rule of e736eca4.

The second of these testers tried to explain the first one's flags.

| Flags | What was seen | Why |
|---|---|---|
| 2 | A lent disk had 65 objects after `drain` had succeeded | Its restarted lender adopted its old copies. That was reproduced, and nothing was lost |
| 2 | A call was `UNAVAILABLE`, since its commit's answer was lost | The checker's exemption looked for an outdated message |
| 1 | A call was `UNAVAILABLE` after 5 s | Probably B2100 |
| 1 | A call returned 0.31 s late | Probably starvation |
| 1 | A save was `DECLINED` with no need | Probably the block before it had been evicted |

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
