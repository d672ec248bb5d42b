# Where the time goes

This is the main job after the three redesigns of 0.6.0 and before any work on its speed, beside 0.5.0. It is the scale model, a hundredth of a fleet, and not the full size.

## The runs

The scale model ran with the brief's sizes at 45 requests a second, for 30 s through a killed primary: `--tenants 3 --tenant-skew 0 --tenant-block-sizes 2MB,8MB,40MB --rate 45 --duration 30s`.
4de68609 and 39fb52c6 took turns on an idle virtual machine of 32 AMD EPYC cores, with seeds 8101 to 8103. No byte was wrong.

| | 0.5.0 | 39fb52c6 |
|---|---|---|
| On time, in percent of LRU's hits | 99.1, 99.7, 99.1 | **97.7**, 99.7, 98.9 |
| On time, in percent of the found bytes | 97.4, 97.5, 97.3 | **96.0**, 97.4, 97.1 |
| The median load, in ms | 279, 261, 234 | 284, 253, 233 |
| The slowest 1% of loads, in ms | 1,059, 1,081, 1,152 | 1,253, 1,064, 1,011 |
| Loaded, in GB/s | 1.78, 1.68, 1.57 | 1.75, 1.69, 1.56 |
| The nodes' links sending, mean and busiest, in percent | 48 and 60, 46 and 61, 43 and 54 | 48 and 65, 46 and 62, 43 and 54 |
| The workers' links receiving, likewise | 31 and 40, 29 and 38, 27 and 38 | 30 and 40, 29 and 39, 27 and 37 |
| Cores in use, of 32 | 7.7, 7.6, 6.6 | 8.0, 6.8, 6.4 |
| Of LRU's hits, percent cut short | 2.5, 2.5, 2.5 | 3.4, 2.4, 2.5 |
| Of LRU's hits, percent late | 0.1, 0.0, 0.2 | 0.5, 0.3, 0.3 |

The new code is level on two seeds, and 1.4 points lower on the first, whose machine also waited longest for its cores (3.8 s). Three runs can't say whether that is the code.

## The limit

The nodes' links are the fullest resource, at 43 to 48%. If the traffic were even and its mix stayed, they would be full at 94 to 105 requests a second. An earlier study found that 0.5.0 fails at 60.

So the machines mostly wait: the cores are a quarter used, and the disks are in memory. Nearly all lost bytes are loads that were cut short, and the tenant with blocks of 40 MB has the worst share, 90 to 94%.
By arithmetic such a block takes 320 ms over one node's link, uncompressed, so a few loads that meet on one node make each other late while the other links are idle. That points to reading a block in ranges from several sources.

## Not measured

The replay gives only the mean and the busiest link, and not each machine's time spent computing, sending and waiting. It does not say what a single slow load waited for, so the cause above is an inference.

## The question for the whole fleet

[One group's slice](slice-of-the-fleet.md) had no groups, no real probes and an eighth of the connections. Do 6,000 clients that each talk to 24 masters and 400 nodes stay on time at the brief's peak, and where does their time go?
