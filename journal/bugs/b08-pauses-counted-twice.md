# B8: objects expired early or late, and disks were forgotten early

**Found by** independent tests (model-run) of the masters, of the operator's tools, of stress, with a recorder, and of the others' leads.

**How it showed.** After a pause of every master, objects with 40 s to live missed at 25 s. Five outages of 4 s let one with 30 s hit at 41 s. A sole master whose
machine's clock jumped across a restart expired everything. It also took a dead node for departed, and forgot its disk after a seventh of the retention.

**Cause.** A peer's wall clock was judged fresh by a timer that leaves out the master's own stalls, so a pause was logged as the clocks falling back, and then counted
again. Readings were whole seconds, and the rounding that each promotion took off was logged as the new lead. A lease's end was stamped before the outage had been
counted. A master told that it was alone by `--masters`, and not by the voters.

**Fix.** Each message between masters echoes when its receiver last wrote, so a reading is an interval that no delay can falsify (`consensus/replica/wall_clocks.rs`).
Leads are logged in milliseconds, and only when the interval proves a change. A sole master logs its machine's boot id and uptime. A lease's end is stamped with the latest
that the time may be.

**Tests.** `master/tests/stories/clocks.rs`, `a_pause_of_every_master_is_counted_once` and `a_jump_of_every_clock_on_a_sole_masters_machine_expires_nothing`.
`a_group_that_was_shrunk_to_one_awaits_a_disk_for_the_whole_retention_after_an_outage` fails if `--masters` decides. Its script can't set its scene, because of B165.
The old test of a sole master's downtime moved the wall clocks and nothing else, which is now rightly taken for a jump. It gives the master another boot id too, and so needs root.

**Cost.** 21 bytes more in each message between masters, and three clock reads in each batch. A new command in the log.

**Tried first, on paper.** Keeping whole seconds and remembering the shortfall still gains up to a second at each promotion, as the two clocks tick out of phase.

**No fix.** After a reboot, a machine that holds the only master and every node can't tell a jump of its clock from time spent switched off.
