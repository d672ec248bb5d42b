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

With a name, any master of that name will do. A process still hears every address, for a second at most, unless most agree sooner.
Otherwise it would use whichever of two clusters with one name answered first, until the other did. It refuses both once it has seen both.

A plain list must keep working, so one vote remains: more than half of the addresses must be masters of the cluster. These went: resolving
host names to find aliases, masters that wait with `--join`, addresses left behind by a recovery, and the vote among the last voters.
I had hoped to delete more. `binding.rs` went only from 263 lines to 245, with the new rules, because released credentials have no name, and must be no less safe than before.

At first a running process without a name still followed a majority of its voters' addresses to any new cluster, as it used to. That is
B1 whenever the new cluster is someone else's, and it can be prevented. So such a process now keeps to the first name that it was sure of.
It still follows a cluster made anew by `up`'s command lines or with credentials, since those keep the name.

## What is left, and why

- **No name, and most addresses are another cluster's.** A new process that lists only C sees the same whether C is its own master or a
  stranger's. One address on loopback must be enough, so it joins.
- **One name for two clusters.** With its own masters down, a new process sees the same as when those were removed and the rest is its own.
  It must join in the second case, or B165 is back. For two clusters on the same new credentials, this is a step back: the old vote refused
  a list that was mostly silent strangers. Nothing in a process or a master can tell that its files were used twice, so `credentials create`
  says that they are for one cluster. A running process follows a namesake only at the address of one of its own masters.

## Tests

`core/protocol/tests/binding.rs` has the rule, and `cli/tests/processes/two_clusters.rs` runs it with real processes, shared authorities and
the credentials that 6b3d1a5 wrote. In half of the simulator's `--neighbour` runs our processes have a name, and up to all of their addresses
lead to the other cluster. `ignoring_the_clusters_name_is_caught` drops the name there, and requires both a client that gets the other's bytes and a disk that goes over.
