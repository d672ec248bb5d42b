# B179: one slow node held up the moves on every disk

**Found by** an independent test of moves within a disk (model-run).

**How it showed.** While a slow node joined holes for one tenant, another's put to its own healthy disk timed out.

**Cause.** The cluster had one round of moves at a time. Its orders also counted among the 32 copies that may be under way, so they held up repairs and drains too.

**Fix.** Each disk has its own rounds (B174), and orders no more once its put has gone. A put takes the next disk in turn that is not moving anything. Moves count toward no other limit.

**Test.** `a_slow_node_holds_up_no_other_disks_moves_and_no_drain`.

**Cost.** That disk need not be the emptiest, so more may be moved. A put that has begun on a slow node stays there.
