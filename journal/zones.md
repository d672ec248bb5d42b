# Keeping traffic in its zone

## The problem

The chart makes each zone a rack. A prefix kept to one rack, but to whichever had the next turn. So with three zones, two thirds of the bytes that were saved and loaded
crossed zones, which clouds bill.

## The rule

A save names its writer's rack. A chain that has no other tie goes there, unless that rack is a tenth of a fill ahead of the least written one, is full while others have room,
or is over 35% busy and a quarter busier than the mean. A client with no rack, and a cluster with no labels, are placed as before.

Always saving at home was left aside. A zone with half of the workers and a third of the disks would keep its blocks half as long as the others, and the idle zones would hold dead ones.

## Keeping the lead out of the turns

Disks take turns by their bytes written over their weight. A tenth of a fill is 800 GB of a disk of 8 TB. If the turns held that, a disk that restarted would
begin that far behind its neighbours, and take all of its rack's writes until it had caught up. So each review moves the racks' differences out of the turns and into a lead for each rack.
Only what exceeds the limit stays in the turns, which work it off as they do any other unevenness.

The first version also moved the turns' clock up to the racks' mean. A disk behind the clock forfeits its missed turns, and half of the disks are always a little behind the mean.
So the other racks seemed to have been written more than they were, and one busy rack took 38.7% of the writes in place of a third. The clock now stays a hundredth of a fill behind.

The second version left no difference at all in the turns. They then forgot each chain that they had placed, and writers with no rack of their own sent two thirds to one of two racks.
So the turns keep a lead of up to 256 MB a disk.

## Figures

These are from the story `saves_stay_in_their_racks_as_far_as_even_disks_allow`: three equal racks with full disks, and 2,000 chains.

| The racks' shares of the writers | Blocks that stayed in their rack | The most that even disks allow | The racks' shares of the writes |
|---|---|---|---|
| A third each | 100% | 100% | 33.3, 33.3 and 33.3% |
| A half and two quarters | 83.4% | 83.3% | 33.4, 33.2 and 33.4% |
| All in one | 33.5% | 33.3% | 33.5, 33.4 and 33.1% |

On real processes, with one worker and nine empty nodes in three zones, at most 1% of the saved bytes and of the loaded ones crossed. Extra copies then took each block that had been read to another zone, once.

The scale model has no racks, and is placed as before. With four racks it was run once for each row, on a busy machine and a development build, in which a switch left the rack out of each save:
`benchmarks/capacity.py measure kvkeep=RATE, -- --racks=4 --rack-uplink=UPLINK --duration=40s --seed=SEED`. Single runs show no cost, and are too few to show a gain.

| Rate, uplink and seed | On time without the rule | With it | Blocks declined without it | With it |
|---|---|---|---|---|
| 55, 3Gbit, 2 | 87.8% | 93.1% | 40 | 0 |
| 80, 2Gbit, 1, which is an overload | 34.9% | 34.5% | 7,237 | 1,197 |
