# Renewing a time to live

## The problem

A retention rule makes workers save with a `ttl`. A conversation that goes on for longer than that loses its head, which hides all the blocks behind it.
It then computes and saves the head again, and loses the next stretch one turn later. With a `ttl` of 6 s and a turn every 0.6 s, about half of the history loaded.

## What was chosen

A client with `renew_ttl` saves its objects as renewable, and the record holds their time to live. After each load or save it sends the primary the keys that it
used. The primary logs a renewal of those objects and of their ancestors, and every master applies it by the log's clock.

| Question | Options | Choice, and why |
|---|---|---|
| Whose time to live? | The renewing client's, or the object's | The object's. A load has no `ttl`, and one client must not lengthen another's limit |
| Where in a record of 80 bytes? | 12 spare bits, 4 more bytes, or a table of periods | A footprint is whole blocks of disk, so the count of blocks moved into its low 12 bits. That freed 16 bits: exact to 8,191 s, and for a day and a week. 12 bits would have been 0.4% short of a day, and a keep as long as the `ttl` would then be declined |
| How does the primary hear? | With the reads that standbys pass on for eviction, or by a request | A request. Those reads are a sample that is cut under load, and nobody sends them again after a failover. A lost read costs a little rank, but a lost renewal costs a conversation |
| Does a load wait? | | No. Its renewal is sent again to each new primary for 5 s. Trying for longer would let a use lengthen a life by the whole outage |
| Which keys are sent? | The whole chain, or its end | One for each run that was found, and for a save its parent. The primary follows the parents. An engine whose GPU still has the history loads nothing, and its save leaves those keys out |
| How much is logged? | | An object at most once a second, and only if it gains 1% of its time to live. A walk stops at an ancestor that was walked in the same second, which also ends a circle of parents |
| Increments | A new list, or the old ones | A renewed record is removed and added under its own generation, as an adopted one already may be. The format is unchanged |

These options were compared by reasoning, and only the chosen ones were built.

Nodes, local caches and peers know nothing of expiry. Each is asked only for an object that a lookup has named, so they needed no change.

A save with `keep` is declined if a block expires too soon. So it waits for its renewal, which is then exact.

Masters of 0.5.0 skip the field that makes a save renewable, and refuse the request by name. Below level 3 the new ones do the same. The `ttl` is then a hard
limit, which errs on the side of the retention rule. The client warns once, and asks again after 10 s.

## What was overlooked at first

vLLM's adapter marks a prefill that is under way by putting one byte with a `ttl`. A put of an existing key is a use, so repeated prompts would have kept a dead
server's mark alive. With `renew_ttl` the adapter now asks whether the mark exists first.

## Evidence

In the same conversation, on real processes, 100% of the history loads. Against servers of 0.5.0 the same client loads 52%.

The simulator's oracle checks each renewal against what the writer allowed. It catches both broken guards: renewing a plain `ttl`, and renewing an expired object.
