# B42: `check --disk`, `up` and a full node's health misled the operator

**Found by** independent tests of the operator's tools and of tenants (model-run).

**How it showed.** `check --disk` passed an index with a zeroed page. After one `up` with a mistyped size, no command line resumed the cluster. A node at its limit of connections failed
`/healthz`, so Kubernetes would kill it.

**Cause.** Zeros meant an unused slot, wherever they were. `up` recorded a growth before it happened. The node refused a connection before it looked at the first byte.

**Fix.** The superblock says how many slots have been written, and a slot is written from when it is first taken, so zeros below that are damage. That is disk format 3.
`up` records only the growth that came about. A full node gives 16 connections at a time a second to show that they are HTTP.

**Test.** `an_audit_finds_a_zeroed_block_of_the_index_and_not_a_write_under_way`, `a_growth_that_fails_binds_no_later_start`, `a_full_node_answers_probes_of_its_health`.

**Left.** A disk of an earlier format shows zeroed slots only once a node has served it. No check can do better, since a sound file and a damaged one can be equal byte for byte:

1. Two puts take slots 0 and 1. Both bodies are written, and the second is saved. The first's client goes away before its write is finished, so slot 0 is never written. The node stops.
2. The same, but both are saved. Then slot 0 is zeroed.

Bodies have no header that says whether they were saved, and those formats' superblocks count neither entries nor written slots. A check that failed the second file would fail the first.
Only the masters know the difference, and the next report drops the record.
So `check --disk` fails on both, and says that it could not test this (`check_says_that_a_file_is_too_old_to_show_zeroed_slots_until_a_node_has_served_it`).
