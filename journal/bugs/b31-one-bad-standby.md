# B31: one cut-off, removed or misconfigured standby failed many clients

**Found by** independent tests of stress, of the masters, and of tenants and credentials (model-run), and by a review of the code.

**How it showed.** In a crowded cluster, a third to a half of the clients lost their lookups or puts for as long as one standby was cut off, or ran on after
its removal. With deadlines under 1 s, a client never left a dead relay or node. One standby with a stale credential made most new clients raise. One lane
that dropped large packets cost a call its whole deadline.

**Cause.** A master could say that it can't answer only while it started. The client took that master's 1 s hold for a queue, and rested for just as long as it
shunned it. What a call had learned of a relay or a node was dropped with the call. The first rejection was taken for the cluster's. Only the first lane was pinged.

**Fix.** A master announces that it abstains whenever it has been unable to serve for half a second. A dropped lookup goes to another master at once. Relayed
requests and a node's silence are timed across calls, and a master that fails is tried ever more rarely. A rejection counts only once every address
has been tried and none has accepted. Every lane answers a ping.

**Tests.** `puts_with_short_deadlines_leave_a_standby_that_relays_nothing_and_try_it_ever_more_rarely`, `no_put_goes_through_a_standby_that_abstains`,
`a_master_that_holds_lookups_and_then_drops_them_fails_no_call`, `calls_with_short_deadlines_find_a_dead_node_or_a_wrong_mtu_between_them`,
`a_standby_says_when_it_is_cut_off_and_when_it_is_back`, `one_masters_refusal_is_not_reported_while_another_may_yet_accept` and
`one_lane_that_drops_large_packets_fails_no_call`.

**Cost.** A ping brings 9 KB on each lane, at most once a second. A wrong credential is reported only once each address has answered or failed, which
a frozen master delays by 5 s.

**The second fix.** A further lane that dropped large packets only toward the node was not found, since only the first lane carried pings that way. Now every lane does. Such a ping can wait behind
a slow drive, so a node that is itself holding a lane up reports progress, and is not blamed. `one_lane_that_drops_large_packets_only_toward_the_node_fails_no_call` shows it. It costs a lock for each chunk that a further
lane sends, and two atomic additions for each that a node receives.
