# B2100: a node that clients can't reach holds up a full quota's large puts

Open. **Found by** an independent test that recorded clients' requests (model-run).

**How it shows.** Clients could not reach one node of four, which still sent heartbeats. A tenant was at its quota, and each put took over a 32nd of it. 21 of 186 puts were `UNAVAILABLE`, and the median put took 1.2 s.

**Cause.** Such puts go one at a time. Each client in turn gets a trial of each doubted disk, and holds that one place until it gives up.

**What failed.** Such puts were made to avoid doubted disks. The median fell to 0.01 s, and all stories passed, but 7 of 344 puts were still `UNAVAILABLE`. Those were not traced.
It would also let one client's report keep its whole tenant's large puts off a good disk. It stayed out.

**Test.** `tests/known_bugs/keeps/cut_off_node_stops_a_full_quota.py`.
