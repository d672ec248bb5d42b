# How a restarted master rejoins

## The problem

Raft assumes that a disk keeps what it acknowledged. A master restored from a backup, or given a new disk, breaks that,
and can't tell. Three masters are enough to lose data: A and B store an entry, B comes back without it, and B and C
elect C. Neither library that we read guards against this ([consensus-library.md](consensus-library.md)).

We began with a rule that had held in a model with atomic elections and no snapshots: every start is recovering, an
election needs a majority that is not recovering or else every voter, and recovery ends by a committed `Rejoin` or by
taking part in an every-voter election. [docs/masters.md](../docs/masters.md) states the rule as it is now.

## The model

`crates/core/consensus/tests/model.rs` (stateright) lets vote requests and votes arrive at any later time, copies logs
whole or as snapshots, changes membership, and restarts a master with any prefix of its log and any earlier term, one bad
disk at a time. It checks that no committed entry is lost and that no term has two leaders.

Each shortcut fails, and `cargo test` finds the trace:

| Shortcut | How it fails |
|---|---|
| Trust a cold majority | The example above |
| Trust a master once it has voted | An emptied master votes in an election that goes nowhere, and then elects a master that missed an entry |
| Trust catch-up without `Rejoin` | A master votes, forgets, catches up with the old leader and helps it commit. Then its vote arrives |
| Change voters in a single step | A and the newly promoted C commit without B. A loses its disk, and B, which never heard of C, wins "every voter" |
| **Count any boot in an every-voter election** | B votes for A in term 2, then gets C's vote for term 3. C loses its disk, and only now sees A's request. A has every vote, so C stops recovering and commits with A, and B then wins term 3 without that entry |
| **Vote again for the same candidate in a term**, as Raft allows | A leader on an old disk forgets that it led, and wins the same term again. Two different entries can then share an index and a term |
| **Change membership on apply**, as the library does | The commit index is written lazily. A master restarts not knowing that a promotion committed, and wins "every voter" of the old membership |

The three in bold were holes in the rule as we received it, or in the library's way of running it. We found them by
reasoning about delayed votes, and the model confirmed each. Rules 2, 3 and 5 in the manual close them.

The final rule held in every bound searched:

| Masters | Start | Elections | Restarts | Writes | Changes of voters | States |
|---|---|---|---|---|---|---|
| 3 | First start | 2 | 1 | 1 | 0 | 16,460,500 |
| 3 | Running | 2 | 1 | 1 | 0 | 5,848,210 |
| 3 | Running | 1 | 2 | 1 | 0 | 1,883,667 |
| 3 | Running | 2 | 2 | 0 | 0 | 21,647,997 |
| 3 | Running | 3 | 1 | 0 | 0 | 40,438,977 |
| 3 | Running | 1 | 1 | 1 | 2 | 13,370,332 |
| 3 | One demoted | 1 | 2 | 1 | 1 | 31,178,253 |
| 3 | One demoted | 2 | 1 | 0 | 1 | 7,140,920 |
| 5 | Running | 1 | 1 | 1 | 0 | 91,037,286 |

These are small bounds. Each leader's first entry and each `Rejoin` also count as entries that must not be lost, so runs
with no writes still check something. The model leaves out delayed appends, unsynced writes, old disks that hold
overwritten entries, and forced recovery. The seeded test of the real code (`tests/group`) covers the first three at
random, and the last in scripted cases.

## Other choices

**Creating a cluster is an election.** We first sketched a handshake in which the lowest address creates the cluster once
all say that they are empty. A crash in the middle could leave two cluster ids. But an every-voter election won with an
empty log already proves that all are empty, so its winner appends the first membership, and there is no second protocol.

**Known losses stop an election.** Every voter answering is enough for one bad disk. With two of three empty or damaged,
the third may be the one that lagged. Empty and damaged disks can be detected, so the group waits for an operator and
loses nothing silently. The price is a command even when the third master had everything.

**Two delays before demotion.** A master whose connection closed will come back recovering, so demoting it after 0.5 s
costs almost nothing. A silent one may only be cut off, and would be a useful voter the moment that it returns, while with
two voters left either one's failure stops the group. It got 5 s at first, and now gets 30 s. We chose the values by that
argument, not by measuring. A link that closes after long silence, as by a timeout, counts as silence.

**After a forced recovery,** a returning master may have applied entries that the cluster gave up, and Raft would take its
word that its log matches. So an acknowledgement carries the entry's term, the leader checks it, and a mismatch is cured by
a snapshot, but only one taken after an operator's order. Any other mismatch is logged and nothing is overwritten.

## What it costs

Plain Raft goes on when two of three die together and one returns. This rule waits, because that one might have an old
disk. We found no simpler rule that is as safe, and no rule can protect a sole voter, which has no witness.

## What the model missed

It checks safety only. The real code's random runs found no lost entry, but did find stalls
([bugs.md](bugs.md)): a slow standby that was sent snapshots for ever, a release from recovery hidden inside a snapshot,
and every-voter elections that split for ever. A fourth, on an idle cluster, escaped them because they always ended
under load. They now end idle first.

## A demoted master that returns

The rule in this section, the seventh of version 0.2.0, is gone. Why we withdrew it is below.

A is demoted, B dies, and A returns. The group waited for an operator, though C had never restarted and, as one of two
voters, held every commit. Plain Raft would have gone on. The tests missed it because they bring every master back before
they look for progress.

In version 0.2.0, C could win with the votes of a majority of all members, and opened its term with every member as a
voter. It couldn't use a joint step, which would need B. The model found these shortcuts unsafe:

| Shortcut | How it fails |
|---|---|
| A recovering voter may replace the other | It may have an old disk |
| Any one learner is enough | With five masters, each of the two voters finds a learner |
| Only those that backed it become voters | We built this first. With five masters, two such sets of three share one master, and their majorities none |
| A disk may go bad before B has heard of its replacement | Below |

The last is a real price, and no rule avoids it. Let B be replaced, and A and C commit. If C then comes back on a copy of its
disk from before, and A is out of reach, B and C see just what they would see had A stayed dead and both restarted, which
must go on. So a replaced voter counts as the one bad disk until it has caught up. We narrow the gap where something can be
seen: an empty disk is known to be one, and a reachable A says that it has become a voter. Nodes, which remember the later
epoch, refuse such a primary.

We considered asking for proof that B had died, such as a link that closed in mid-conversation. A firewall's reset looks
the same, and a machine that loses power gives none.

**We withdrew that rule.** Calling the replaced voter a bad disk made the model pass, and left users with a group in which one
really bad disk lost history. A directed test then got 20 removed values back. Counting only a disk that went back, the model
finds a failure in seven steps (`LearnerReplacesVoter`). So three masters wait there again, a longer patience with silence
removes the commonest way into it, and five masters go on. Logs that hold a replacement still open, since it is an ordinary
membership entry. Without the rule, the searches in the table above hold with the same counts, and so do these:

| Masters | Voters at the start | Elections | Restarts | Writes | States |
|---|---|---|---|---|---|
| 3 | 2 | 2 | 1 | 1 | 2,338,619 |
| 3 | 2 | 3 | 1 | 0 | 13,383,867 |
| 5 | 2 | 2 | 0 | 0 | 821,952 |
| 5 | 3 | 1 | 1 | 1 | 65,436,857 |
| 5 | 4 | 1 | 1 | 0 | 2,313,660 |

With any number of bad disks, history is lost only under an entry of doubt, which is where [the witnesses](witnesses.md) take over.

## A link to the wrong master

Two standbys restarted on each other's addresses. Each dialled its peer's name, reached itself, and kept the link, which
answered pings. The handshake had named the peer all along, and nobody compared it. Both still heard the primary, so
`status` was clean. Now a dialler checks the name, and each master's greeting lists the members that it does not hear, from
which the primary works out whether anyone could succeed it. The simulator delivers by name, and so could not show this.
