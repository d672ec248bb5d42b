# B1316: units stayed down, and a proxy's idle timeout looked like a death

**Found by** a review of the code (model-run).

**How it showed.** By reading. `kill -HUP` ended a server for good, and so did a `--config` file that could not be read for a moment.
A proxy that closed a master's idle lifeline made the others take it for dead.

**Cause.** systemd counts a death by SIGHUP as clean, so `Restart=on-failure` did nothing. An unreadable file exited with 2, which the units take for a mistake that will not mend itself.
A lifeline carried no bytes at all.

**Fix.** The units have `Restart=always`. A file that can't be read exits with 1. A lifeline carries one byte every 3 s.

**Test.** `a_file_that_cannot_be_read_is_no_mistake_in_the_settings` and `test_no_connection_between_masters_is_ever_idle` failed before the fix. The systemd guide's test checks each unit's `Restart`, but runs no real systemd.

**Cost, and what is left.** A master of 0.4.0 stops watching a lifeline at its first byte. During an upgrade it therefore notices a killed primary of this release only when their link closes.
