# Lookups that waited five seconds

## The problem

A saturated sole master had [kept some lookups for 4 to 5 s](finding-blocks-in-runs.md#speed-and-memory). The guess was that they waited behind puts. That was wrong: beside
as many saves as the master took, the slowest lookup needed 23 ms.

They waited behind other lookups. The newest go first, on the premise that a client stops sending to a master that is late. The benchmark's stand-in hosts never stop, so the queue never
emptied, and whatever was once buried stayed so. A real client's late lookups then yield, which put them behind the flood until they timed out. Any caller that keeps many lookups under way can do that to the rest.

## Options

`kvkeep bench fleet --masters 1 --ballast N --only ballast`, one run each at load averages of 60 to 160. The first two rows have catalogs of other sizes. Real clients ask for 5,000 lone keys a second beside the flood.

| A lookup goes last if | Beside 300,000 lone lookups a second: p99 and slowest, ms | Beside lookups of 1,024 keys, flat out |
|---|---|---|
| Never | 5,100 and 5,100. 5,810 failed | 8 and 24, from 6 hosts where the others have 20 |
| Its connection's window is full. It then only yields (984b7178) | 270 and 5,100. 135 failed | 78 and 520 |
| Its connection has over 256 unanswered. It goes after those that yield (0fe73480) | 17 and 34 | 5,100 and 5,100. 7,207 failed |
| **Its connection's others weigh 2,048 keys or more** (46f4c894) | 31 and 81 | 23 and 41. None failed |

The first rule did not stick, since every drop of old lookups emptied the window, and it left the flood in one class with real clients' late lookups. The second missed few and large lookups.
Serving the oldest lookup in every turn was not built. In a real overload it would spend that share of the master on lookups that are late already.

## What it costs

A client with several long prompts under way has its third answered after other clients', while there is a queue. Very many connections that each stay under the limit and never back off could still bury others. Real clients do back off.
