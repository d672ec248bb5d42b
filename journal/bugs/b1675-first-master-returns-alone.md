# B1675: a grown cluster's first master returned with an old folder, and took the cluster down

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** One master had grown to three. It came back with the folder and the `--masters` of its time alone, and elected itself. Nodes that listed only it went dormant, and `status` showed `master_diverged`.

**Cause.** A sole voter already gave way to any later voter that it heard. But with no other address in its list it stood 20 ms after its start, before the others had dialled it.

**Fix.** A sole voter listens for 0.3 s first, or for 1.5 s if its folder is a copy.

**Tests.** `and_gives_way_though_its_list_names_only_itself`, and on real processes `the_first_master_of_a_grown_cluster_catches_up_from_a_folder_and_a_list_of_its_time_alone`.

**Cost.** Every restart of a sole master takes 0.3 s longer.

**Left.** If such a master is also cut off from the others as it starts, it knows of none, and must lead as any sole master does. Updating its `--masters` is still the precaution.
