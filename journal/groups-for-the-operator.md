# Several groups, as one cache to an operator

Model-written. [Choosing a group](choosing-a-group.md) is the clients' half.

## The problem

A group is a whole cluster, and no master talks to another group's. So whatever spans groups is done by a command, which may be interrupted, and may be given an old or
partial list. Three things could then go wrong in silence: a purge that misses a group, a quota that drifts, and a node or worker that takes one group for another.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a process names its group | The number of its line | By id: a node must be configured before `init` draws the id, and a successor changes it. By name: groups that share credentials share the name. By a master's address: those move |
| What stops a wrong number | The disk's own id, as before. It moves only to a successor, and no two lines may be related | A stored group number would be a new disk format for the same effect |
| Which files a running process refuses | One whose lines have moved or gone, whose retired id is back, or whose last line is a beginning of what it was | A checksum or an end mark would break files that people write by hand. So a new process can't tell a file that was cut between lines from an older one. It then has fewer groups, which is what an old list has |
| Who logs the groups' ids | Every group logs all | The plan was the first group alone. But a purge that is given only a later group would then pass, and the first group's successor would know of none |
| What is logged | A set that only grows, in which retirement sticks | A list that replaces the last would let a command with an old file shorten it |
| Where the check is | In the command, over the union of the logs, and again in each master | The command alone would let 0.5.0's `purge` through. The master alone would purge some groups before another refused |
| A tenant's whole quota | Logged beside each share | The sum of the shares needs no new field. But a command that is killed between two groups changes that sum, and its rerun would divide the wrong total |
| When shares follow the sizes | When a group is added, replaced or retired, and on `groups balance`. `status` says when one is off by a quarter | A master can't see the other groups' sizes, and a daemon would be one more thing to run |
| The order of adding | Pending line, seats, shares, ids, finished line | Finishing first would let workers save beyond their quota, and into a group that no purge knows of |
| The order of retiring | Mark the line, and then log it | The other way, a purge could skip a group that workers still read |
| One page | `watch` and `up` ask every group. A master's page says that it shows one | Masters would have to log each other's addresses, and browsers have no credential for them anyway |
| The chart's labels | A further group's component is `g1-master` | A `group` label would be neater, but a selector can't change, and the first group's would then take in every group's pods |
| The chart's Jobs | One for each group, which waits for the lines before its own | The image has no shell for one Job to run several commands. With no wait, two groups would each divide the quotas without the other |

## What failed

- The first `purge` skipped pending lines. A copy of the file that was taken while a group was being added would then have missed a group in use. It was found by reading.
  A pending line now counts as finished once the masters have logged its id.
- A successor first needed every other group to answer, so two lost groups would each have waited for the other. A silent group now counts as one of average size.
- The test of quotas lost objects, and that was right. Its load named no group, so all of it went to the first, whose share fell to a sixth as groups came.
  That is a real cost for tenants that never call `choose`, and the manual says so.

## What is left

- Retiring moves nothing. A group with keeps must be waited for or forced, and it takes new keeps until it is retired.
- A retired group's masters go on serving a worker that has an old file, until they are stopped.
- `quota_uneven` has no metric, since no master can see it.
