# B1652 and B1672: new nodes, or an upgrade, ended pins that fitted

**Found by** two independent tests (model-run).

**How it showed.** A node returned with a new drive, and 137 of 700 pins on the others ended. The upgrade from 0.4.0 ended 19% of a tenant's pins.

**Cause.** A tenant's share of the records falls as disks are added, or as `--max-records` falls, and pins past it were ended.

**Fix.** That share only refuses new pins, and departed disks do not lower it.

**Test.** `more_nodes_end_no_pin`.

**Cost.** A tenant can hold more than its share of the records for as long as it renews those pins. All pins together still leave a quarter of them.
