# B1316: a unit stayed down after SIGHUP, or an unreadable settings file

**Found by** a review of the code (model-run).

**How it showed.** By reading. `kill -HUP` ended a server for good, and so did a `--config` file that could not be read for a moment.

**Cause.** systemd counts a death by SIGHUP as clean, so `Restart=on-failure` did nothing. An unreadable file exited with 2, which the units take for a mistake that will not mend itself.

**Fix.** The units have `Restart=always`. A file that can't be read exits with 1.

**Test.** `a_file_that_cannot_be_read_is_no_mistake_in_the_settings` failed before the fix. The systemd guide's test checks each unit's `Restart`, but runs no real systemd.

**Cost, and what is left.** It costs nothing. One part is open: a proxy that closes an idle lifeline causes an election.
