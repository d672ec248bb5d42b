# B2100: a node that clients can't reach holds up a full quota's large puts

Fixed. **Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** Clients could not reach one node of four, which still sent heartbeats. A tenant was at its quota, and each put took over a 32nd of it. 21 of 186 puts were `UNAVAILABLE`, and the median put took 1.2 s.

**Causes.** Such puts go one at a time, and each try at the node held that place for 0.9 s. There were many tries, for three reasons.

1. Each client in turn got a trial of a doubted disk, with a real put.
2. A report named only the disk that was tried, so each of the node's disks was tried by itself.
3. A client reported a node only after a second transfer to it had failed. A put goes elsewhere after the first, so most tries were never reported.

**What failed.** Making such puts avoid doubted disks left 7 of 344 `UNAVAILABLE`, probably from the last two causes. It also let one client keep its whole tenant off a good disk.

**Fix.** A client reports a node that ignores its second session, and a report covers all of the node's disks. The primary asks other clients to ping the node. Once two have reported it and none has reached it for 1.5 s,
their tenant's puts try it no more. See [partial faults](../partial-faults.md). The bug's script then saved 412 of 412, with a median of 0.01 s. The slowest took 2.9 s, since the first three tries still hold the place.

**Tests.** `once_two_clients_cannot_reach_a_node_no_third_is_sent_to_any_of_its_disks` and `a_node_that_ignores_a_second_session_is_reported_though_no_call_wants_it_again`.
