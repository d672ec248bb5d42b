# B823: the default record limit needed more memory than the master had

**Found by** following [agents' traffic](../bytes-of-a-block.md#agents-traffic) past its first turnover (model-run).

**How it showed.** The default allowed 128 bytes a record in three quarters of the memory, so a master ran out at 171. The loop of `bench policy --puts` ran at its record limit,
with the server's allocator and purges, and a count of allocated bytes. It has one master and no connections. Agents were 1,000 sessions that grow as `long-agent`'s do, with no shared heads.
These are single runs, in bytes for each record that the limit counts. Fixed costs are included, which is why the smaller caches show more.

| Traffic | Limit | Fills | Allocated, last | Resident, peak |
|---|---|---|---|---|
| Lone blocks | 6 million | 3 | 148 | 166 |
| Agents, blocks of 112 KiB, with reads | 6 million | 7 | 162 | 198 |
| Agents, 630 KiB | 6 million | 16 | 171 | 220 |
| The same | 24 million | 10 | 146 | 177 |
| Runs of 1, then 256, 1 and 6 blocks | 6 million | 12 | 197 | 283 |
| Runs of 256, then 36 and 1 | 6 million | 10 | 198 | 293 |
| The same | 20 million | 8 | 234 | 274 |

**No leak showed.** In the longest run, allocated bytes stayed between 165 and 171 from the third fill on, and resident ones between 213 and 216 from the ninth.
At 24 million a block took 41 bytes after one fill, 46 after five, 48.4 after eight and 48.6 after ten.

**Cause.** 128 bytes fit a cache that has just filled. Ghosts, vacant rows and the allocator's slack come later. When the length of runs changes, a master also holds the old structures beside the new:
the blocks' index never shrinks, and a page of tables goes back only when it is empty.

| Fix | Verdict |
|---|---|
| Count a record for every four blocks, not five | Not built. It would not cover a change of length |
| 192 bytes a record | A master would run out at 256, which every change of length above passed |
| **256 bytes a record** | Chosen. It runs out at 341. The default is halved, to 100 million on 32 GiB, and the chart follows the same rule |
| Count real memory, and shrink sparse tables and indexes | Not built. It would give steady traffic back about a third of the records |

**What is left.** The limit is a count, so it is no proof. The last row was still rising slowly, and traffic that leaves a few runs of each of many lengths could take more.
A master with under 1 GiB has little room for its fixed costs. No test measures this: `the_record_limit_follows_the_memory_unless_it_is_given` checks only the arithmetic.
