# The primary in parts, and a crux that does not compile

## The problem

The namespace's state was a field that any of 18 files could assign, and lookups read a cached copy of it. Every file added methods to
one `Primary`, so each could touch all of its 22 fields.

## Options for the crux

| Option | Outcome |
|---|---|
| A private module in the master | Not built. A compile-fail example sees a crate from outside, so it would prove nothing about `pub(crate)` |
| A value that is consumed and returned, as in `Quarantined::open(self, map)` | The old design. Any free map would do as the argument |
| **A crate whose table owns every state** | `core/namespace`. The table freezes the records itself, the job's input and output are opaque, and a ticket ties the output to the mount. Ten examples that must not compile see just what the master sees |

A range is freed only by showing the table a `Removal`, which only the catalog can make, or by ending a live grant. The primary's lookups
read a `Directory` that only the table builds. A standby has no table: it answers from the log, and a node that is fenced and not yet
open refuses the read.

## The parts

`Primary` passes events on, and each part takes the parts that it needs as arguments. Two things had tied them together.

- One enum of everything that waits for the log. Each part now has its own `Barriers`.
- Calls upward whenever a namespace changed. The table now has a version, which those above it compare.

An open namespace keeps its live grants in order. That replaced a scan of every reservation in each round, and gives a drain its count.
