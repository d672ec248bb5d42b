# B232: `recover` on an emptied master made a new cluster beside the running one

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A master with a new folder was cut off with one node. A plain `recover --accept-loss` succeeded, and a lender's put was `SAVED`. After healing a get gave the earlier value, with no alarm.

**Cause.** A log with no disk in service took one node's word for that of all.

**Fix.** Without `--nodes-lost`, masters that are all empty don't go on while another is out of reach. Nor does a minority whose log has no disk in service.

**Test.** `emptied_masters_make_no_new_cluster_beside_one_that_is_out_of_reach`.

**Cost.** A minority also needs the flag if every disk was dormant when it lost the others.
