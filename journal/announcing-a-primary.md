# Announcing a new primary

**Chosen:** nodes hear at once, then the clients that have said they are waiting, and idle clients at leisure.

## The problem

A new primary told 128 connections in each tick of 10 ms, because thousands at once [held up the fences](overload.md). So the slowest put
through a killed primary took 40 ms with 300 clients and 380 ms with 3,000, and 30,000 needed 2.3 s. Nodes were in the same queue,
so 400 of them added 30 ms to the quarantine, and 2,000 would add 150.

## Options

| Option | Outcome |
|---|---|
| Larger batches | Not built. The time still grows with the clients, nearly all of which have no put at that moment |
| Standbys pass requests on to whoever leads | Not built. A relayed request needs a ticket, and only the announcement gives one |
| A client with no primary sends its put to every master | Not built. It does nothing for a frozen primary, and a commit that is sent twice may not learn what it did |
| **A client whose put or remove is held up says `Waiting` to the standbys** | Kept. It does so at once if the primary's link has closed, and after 250 ms without an answer otherwise. At first that was 40 ms, which [made lookups late](frozen-primary.md). That covers calls that begin before the promotion and after it |
| The same for a lookup that is late at the primary | Removed before it was committed by itself. Lookups already move to another master. With the two masters' links 90% full, the extra messages took the third quarter of a second after a freeze from 100% on time to none |

A standby remembers the word for 3 s, and a client repeats it at most every 2 s. So an overload, in which every put is late, costs a standby no more than the
links' idle pings do. A lender counts as waiting once it says that it has no primary. Behind a frozen primary it does not, and hears with the idle clients.

## Measured

In the simulator, with one node and 1,250 puts in the second after a kill. "Before" is the same build with a client that never says `Waiting`.

| Puts that ended within 100 ms | Before | After |
|---|---|---|
| 3,000 clients | 1,214 | 1,244 |
| 30,000 clients | 516 | 1,250 |

The first test asked for all of them. But the simulator reorders frames between masters, so now and then a relayed commit is overtaken, and is sent again after
a second. That happens with no fault too, so for a while the test asked for 99%.

Behind a frozen primary, with 3,000 clients and the first wait of 40 ms, the share within 100 ms by when the put began:

| ms after the freeze | 200 to 300 | to 400 | to 500 | to 600 | to 700 |
|---|---|---|---|---|---|
| Eight nodes, before | 6% | 69% | 90% | 99% | 99% |
| Eight nodes, after | 38% | 99% | 99% | 99% | 100% |
| One node, before | 0% | 26% | 36% | 38% | 86% |
| One node, after | 0% | 6% | 1% | 9% | 69% |

So it has a cost where the disks are nearly full of writes: the puts that piled up now all come at once, and new ones wait behind them.

## Clients that have yet to hear

With the wait of 250 ms and 30,000 clients, only half of the puts were on time in the second from half a second after a freeze. A client that had yet to hear still sent its put to the
frozen master, and waited 250 ms before it said so.

But that put goes through a standby, which knows better. It now answers `NotPrimary` and relays nothing, and the client says `Waiting` at once. That adds no message before the election.
Telling idle clients ten times as fast was not built: 30,000 would still take 230 ms.

The primary also answers `NotPrimary` to a relayed request that was overtaken, which it used to drop. The client sends it again after a millisecond and not a second. Real links reorder only across a redial.

| Of 1,250 puts, those within 100 ms | Before | After |
|---|---|---|
| 3,000 clients, killed. The loss was to overtaken requests | 1,245 | All |
| 30,000, killed | All | All |
| 30,000, frozen | 675 | All |

The tests ask for all again. With real processes the limit was elsewhere, in [noticing the kill](noticing-a-kill.md).
