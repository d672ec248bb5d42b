# B880: no primary is elected beside a link of under 1 Mbit/s

**Found by** [an earlier tester's script](../earlier-scripts-on-0.4.0.md), with a slower link than its own. Calls are `UNAVAILABLE`, and none is answered wrongly.

**How it shows.** One standby lags behind a link of 0.7 Mbit/s, and `status` names it. The other standby restarts. The primary steps down to call an
[election of every voter](../slow-voters.md), and no put was saved in the next seven minutes. At 1.2 Mbit/s, puts resume at once.

**Cause.** Each master sends every other 10 KB of padding four times a second, to stall a path that drops large packets (`io/master/src/peers.rs`).
That waits for no window. Two masters' padding is 0.64 Mbit/s, so with their polls the link stays full, and the old primary had seconds of data queued.
A poll's round lasts under half a second, and a late reply counts for nothing.

| Fix | Verdict |
|---|---|
| Pad every 5 s | Tried, to confirm the cause: the script then passes at 0.4 Mbit/s, twice of twice. Not kept, since a path that drops large packets would be noticed seconds later |
| Pad only once the last padding has arrived | Not built. Probably right, but it needs a reply between masters, and was found just before the release |
| Pad every 5 s toward a master that lags | Kept. The script passes at 0.4 Mbit/s. A path to such a master that drops large packets is noticed up to 5 s later |

**Guessed wrongly.** The first guess was the polls alone. The consensus tests' world has those and no padding, and still elects at 0.32 Mbit/s, though not at 0.16. A capture then showed the zeros.
