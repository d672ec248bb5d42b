# Reports that were not true

An operator's walk through 0.5.0 in a browser found reports that misled. Each had a cause that reached further than the case that showed it.

| Seen | Cause | Rule now |
|---|---|---|
| Expired blocks were "removed or lost", or promised hits from twice the disks | A miss took the way in which its block had gone | It first asks whether the object would be dead by now anyway. That also covers a purge after an eviction, and a dead record that awaits its sweep, which counted as never saved. A lost block has a cause of its own, since its advice differs |
| "Degraded", "is serving" and saves a second, while nothing was served | The page judged by the disks alone | The primary says whether its own rules stop both saves and loads. Rates and the takeover's line are then left out, on the page and in `status` |
| "1 of 12 disks", with 4 gone | The headline counted problems, and a lost rack has one for all its disks | It counts disks |
| Saves for a put of a stored key | Clients counted whatever was not a failure | `existing` is counted apart |
| `lookups_total` jumped at a handover | A former primary passed its whole count to the next, as a standby's news | What a primary has counted stays with it. Dropped copies had the same kind of fault: every master counted the lost ones, and each primary gave all evictions ever |
| A dead node's alert ended after an hour | One guess, "departed", decided both what to wait for and what to report | A node's disk is reported until it returns, is replaced or is forgotten |
| A tenant's compression rose with extra copies | They were in the uncompressed size, and not in the used bytes | Neither has them |

The log's clock stands still once no object has a time to live, so the test for "dead by now" uses the master's own.

No master sees another group's disks, so `quota_uneven` can't be one of its problems. Each gives its share, the whole quota and its room, and the alert applies the rule.

## The list of clients

The primary already heard each client's outcomes every 2 s. It now keeps the last two half minutes of them for each connection, and the handshake gives the host and process id.
A status ranks them in one pass and copies only the first 20, and `kvkeep clients` asks for all. They rank by late bytes and not by the share on time, since one late load of an idle client would otherwise lead the list.
With 6,000 clients, a whole status took 0.8 ms, as the mean of 200 in a debug build on a busy machine.
