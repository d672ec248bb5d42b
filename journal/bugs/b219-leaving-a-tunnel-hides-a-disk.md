# B219: gets failed a few seconds after a partition had healed

**Found by** an independent test of the core (model-run).

**How it showed.** Nodes reached the primary through a standby. Up to 5 s after the direct way was back, each node's disks were silent for a moment.

**Cause.** The node closed its tunnel and its trial link, and only then dialled again. A closed link makes a disk silent at once.

**Fix.** It keeps the trial link, and closes the tunnel 3 s later.

**Test.** `a_tunnel_is_left_only_once_the_direct_link_is_up`. It costs one more connection for those 3 s.
