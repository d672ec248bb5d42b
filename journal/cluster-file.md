# The cluster file, and one id for each worker

Model-written. This is the workers' and nodes' half of "one id, one history".

## The problem

In 0.5.0 a process was given a cluster's name, which is half of its id, and worked out the rest from what answered at its addresses. That took a vote among the
addresses, a memory of successors, and 170 lines that told a backup's trial from its cluster. Three bugs stayed open under those rules, each with a script:

| Bug | What happened |
|---|---|
| [B2009](bugs/b2009-a-second-init.md) | A second `init` made a cluster of the same name, which confirmed removes that the first one's return undid |
| [B1012](bugs/b1012-back-to-the-cluster-that-was-given-up.md) | A new worker read removed values from a cluster that had been given up |
| [B165](bugs/b165-first-list-locked-out.md) | The vote locked workers out once half of their addresses had been retired |

Each of those entries proves that a worker with only a name hears the same in a safe history and an unsafe one. So only its settings can differ, and they now hold the whole id.
The binding went from 542 lines to 247. The cost is one step at the upgrade, and handing out a new id after a loss. The file makes that step need no restart.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a successor's id is | It keeps 11 bytes of the earlier id and counts up in the twelfth, so succession holds over up to 127 steps | 0.5.0's digest of the earlier id shows only one step. A rerun of `init` over a pending line makes a second step while some disks have taken the first and some have not, so half of them would be stranded. Listing ancestors in the file would change its line |
| A pending line | Nodes join, and workers wait. A running worker leaves the old cluster at once | If workers used it, a rerun could replace a cluster that held data, with no `--succeeds` |
| The file names an unrelated id | The process uses no cluster | Staying would break the rule that it uses only the id in its settings. Moving would let a wrong file empty disks. An id that the process has never reached may still be put right |
| The file names a replaced id | The process stays | Such a file is provably stale, as after a rollback of its delivery |
| Whether a host name is on loopback | Only `localhost` and literal addresses are | Resolving could block the constructor, and give another answer later |
| Who rereads the file | A thread of its own, each second | The links' thread would hang with a network's file system |
| How a disk is emptied | It zeroes its index, and then becomes a new disk under a new id | 0.5.0 only changed the cluster's id and let the first report drop the copies. That worked because `recover` kept the counters. After `init` they start again, so the old mark would refuse the first fence and old generations would collide with new ones |
| When the old bodies are erased | In the background, by the purge's walk | Erasing first would keep an 8 TB disk, and so `init`, waiting for hours. The walk is not resumed after a restart, since that would need a stored field |
| How long `init` waits | For three seats, or for fewer that have not changed in 3 s | Three alone would never finish on one or two nodes |
| How the chart's Job writes its ConfigMap | `init --config-map`, which makes two requests to the API server | The image has no shell. A `kubectl` sidecar would be a second image to mirror and keep in step |
| When that Job runs | Whenever its template changes, under a name that follows the template | Running it only at the install would leave an upgraded release with no id. The finished line is now what stops a second cluster |
| What a backup holds | The quotas, as JSON | Records can't be restored safely, so copying gigabytes of them served nothing. An old backup is read only as far as its table of tenants |

A purge needs the id too, although it is an operator's command. Its confirmation from the wrong cluster would be a wrong answer.

## What failed

- With no id, a lender whose disk was another cluster's waited for a mount for ever, and its puts waited with it. The vote used to show it a foreign primary, which stopped the disk.
  It was found by reading. A dispute now marks the disk as displaced, so puts go elsewhere.
- `up` first started its nodes with the masters. They would have read the file up to a second late, so it now starts them once the id is written.
- The test of a first `up` that is killed failed on a port that a dying child still held. The test now waits for the children.

## Evidence

The scripts of B165 pass unchanged, as do their controls. Those of B2009 and B1012 use `recover` or workers with no id, so their scenes were ported to `processes/one_history`.
In the simulator a second cluster may now take all of the masters' addresses, where it took under half without a name. With the id ignored, it is caught serving the other cluster's bytes.
In half of the runs that give a cluster up, the clients keep running with their local caches and held locations.

## What is left

A worker that still has the old id, or none, uses the old cluster if that runs. No rule can tell that from a partition.
