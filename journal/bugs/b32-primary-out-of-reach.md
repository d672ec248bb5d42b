# B32: a primary that nodes or clients could not reach stayed primary

**Found by** the project's own notes, and shown by two independent tests, of stress and with a recorder (model-run).

**How it showed.** The primary reached its standbys, but no node or no client. Nothing was saved until the link healed, and without the nodes nothing was read.

**Cause.** Only other masters' silence makes a primary step down, and every way to the primary needed the process's own link to it.

**Fix.** A process with no primary for 1.5 s, while a standby hears one, has the standby pass its connection on (`io/net/tunnel.rs`). The handshake is still with the
primary, so the standby gains no trust. A handover was the other choice. It needs a rule for when only some nodes are cut off, and may find no master that
all of them reach. A tunnel serves nodes, clients and commands alike, and needs no such rule.

**Tests.** `nodes_and_clients_that_cannot_reach_the_primary_go_through_a_standby`, and `a_tunnel_leads_only_to_a_master_and_keeps_the_diallers_own_credential`.

**Cost.** A silent cut took about 7 s to get round, until [K19](k19-a-cut-off-primary-outlasts-the-timeout.md). Each tunnel takes two of the standby's connections. Only the process's own log says that it uses one.
