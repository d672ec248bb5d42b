# Which cluster does a process believe?

## The problem

A client knew only a list of addresses, and an address can come to lead to another cluster. [B1](bugs/b01-another-clusters-bytes.md) was fixed three
times by votes among the addresses. Each fix locked out honest lists ([B165](bugs/b165-first-list-locked-out.md)), and each exception that let
those in again was a way to another cluster's bytes: masters that wait with `--join`, addresses that a recovery left behind, and
[removed masters](bugs/b282-removed-addresses-vouch.md). A stale list and a reused address sound the same. The process has to bring something with it.

## Where the name lives

These were weighed by reading. Only the last was built.

| Option | Outcome |
|---|---|
| A setting that masters repeat in the handshake | A master on another cluster's folder would lend it our name. That is one of B1's first scenes |
| A field of the membership | It needs a new format of the log, a command that names an old cluster, and a rule for backups from before that |
| The whole id, in the credential | A cluster that is made anew needs a new id to refuse the old disks, so every worker would need a new file |
| **The first half of the id** | No stored format changes. Every released cluster has a random name already. A folder, a backup and a disk all carry it |

A word such as `prod` stands for 64 bits of its digest. The cost is that `status` and errors show 16 digits and not the word. The second half
still has 64 random bits, which tell a cluster from one made anew under its name.

A credential has the name on a line of text, and not in the certificate. It guards against mistakes, and earlier releases skip the line. An
old authority's files stay without a name through renewals, since a random one would not be their cluster's. The list's name comes before the
credential's, so that two clusters can share files. The chart and the systemd steps needed no change, as both make credentials.

## The rule

The name is a filter, and the list's vote decides among the clusters that pass it: more than half of the addresses must be that cluster's masters.
A process refuses two clusters of one name once it has seen both. Masters that wait with `--join`, and addresses that a recovery left behind, vouch only for a cluster of the given name.

**The first rule lost.** It said that any master of the name will do ("Give a cluster a name, and believe only masters of that name"), which closed B165.
But two clusters on the same credential files share a name. An independent test (model-run) got [the other cluster's bytes](bugs/namesake-takes-a-client.md) from it, where 6b3d1a5 refused.
With the vote came back host names' aliases and the vote among the last voters, so the name saved no code.

`recover` may make a new cluster at one address of three, and running clients must follow that and no stranger. So the second half of its id is 32 random bits and 32 bits of a digest of
the old id. A field in `Announce` would have done too, but the log would have had to store it. A client does not follow that link backwards.

At first a running process without a name still followed a majority of its voters' addresses to any new cluster, as it used to. That is
B1 whenever the new cluster is someone else's, and it can be prevented. So such a process now keeps to the first name that it was sure of.
It went on following a cluster that was made anew under that name, until [B1003](bugs/b1003-a-boot-without-the-volumes.md). It now follows only a successor.

## What is left, and why

- **No name, and most addresses are another cluster's.** A new process that lists only C sees the same whether C is its own master or a
  stranger's. One address on loopback must be enough, so it joins.
- **One name for two clusters, and most addresses are the other's masters.** This is the same case. They count while they are down or answer under a third name, if that cluster lists them.
- **[B165](bugs/b165-first-list-locked-out.md).** With its own masters down beside a namesake, a new process sees the same as when those were removed and the rest is its own. It waits.

A review (model-run) tried to refute the first two, and could not for a process that brings only addresses or a name. The whole id in a list would settle all three,
but credentials are made before the id exists, so it could not be the default. It is not built.

## Tests

`core/protocol/tests/binding.rs` has the rule, and `cli/tests/processes/two_clusters.rs` runs it with real processes, shared authorities and
the credentials that 6b3d1a5 wrote. In half of the simulator's `--neighbour` runs our processes have a name, and up to all of their addresses
lead to the other cluster. `ignoring_the_clusters_name_is_caught` drops the name there, and requires both a client that gets the other's bytes and a disk that goes over.
