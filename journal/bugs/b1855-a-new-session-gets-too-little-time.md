# B1855: a silent node's new session got only 200 ms

**Found by** `flows_that_a_firewall_has_forgotten_delay_one_call_and_fail_none`, which failed now and then on a busy machine.

**How it showed.** A get from a healthy node was `UNAVAILABLE` after 1.1 s, whatever its timeout. With the node paused for 0.35 s at random times, that test failed in 2 of 24 runs.

**Cause.** After 0.9 s of silence a client opens a new session, and gave that 200 ms. If a firewall had forgotten the old flows, the node was not at fault for the silence, and any short delay in the handshake then failed the call.

**Fix.** If the node's machine accepts the new connection, the new session gets 0.9 s too. That happens once. A machine that accepts nothing, or a node that is already known to be unreachable, still gets 200 ms.
Giving every new session 0.9 s was simpler, but would have slowed every load from a node that is cut off.

**Tests.** `a_node_that_is_slow_to_answer_as_its_forgotten_flows_are_replaced_fails_no_call`, which failed first, and `a_silent_node_whose_machine_takes_a_new_connection_gets_as_long_again_but_only_once`.
Under the same pauses the test that found it then passed 72 of 72 runs.

**Cost.** A node that accepts connections and says nothing, while the masters still list it, is given up after 1.8 s instead of 1.1.
