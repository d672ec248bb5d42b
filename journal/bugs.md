
## A disk called itself erased and held purged bytes

- **Symptom:** a purge finished, and the tenant's bytes were still in a disk file.
- **Found by** the simulator, in one seed of 100,000.
- **Cause:** index slots are cleared lazily, so after a kill an old entry can cover a later write, and the eraser passes over every
  entry. The report named it, but its release was best effort and died with the primary, whose successor found the report logged.
- **Fix:** a report is logged only after the node has answered a ping behind its last release. That costs a round trip for each 2,048
  unknown copies. Verifying every body in the eraser was not built: it would read the whole disk for each purge.
- **Guarded by** `a_disk_opens_only_once_its_node_has_dropped_the_copies_that_have_no_record`.

## Other tenants' writes held up a purge

- **Symptom:** a disk was still not erased 6 s after the faults had stopped.
- **Found by** the simulator, three times. The first fix was taken for the whole kind, and the second seed came 7,000 seeds later.
- **Cause:** the primary waited until every earlier grant of any tenant had ended, which is up to a minute. Then the eraser waited
  for each write in its way, in turn.
- **Fix:** the node refuses the purged tenant's earlier grants itself. The eraser passes over writes and comes back. A third seed
  had a copy wait behind a full link, over a range that might hold purged bytes. So a write that is all that is left is now stopped.
- **Guarded by** `a_purge_waits_for_no_grant_and_costs_other_tenants_none`, and the node's three tests named `an_erasure_…`.

## A clone neither served nor stopped

- **Symptom:** after a `recover`, one of two copies of a disk asked to mount for ever.
- **Found by** the simulator.
- **Cause:** its mount generation came from the history that was given up, and was above the holder's. So it took each refusal for a stale one.
- **Fix:** a refusal from a later epoch than the node's fence is never stale. The node contends as a new instance does.
- **Guarded by** `an_instance_whose_mount_a_recovery_gave_up_contends_with_the_holder`.

## A put was busy with itself

- **Symptom:** `BUSY`, with no other put of the key.
- **Found by** the simulator, as seed 60136 at 7aad444. The next commit reshuffled the seeds and hid it.
- **Cause:** a put that starts over aborts its last try and reserves again. Through a standby the abort may be lost, or dropped as overtaken.
- **Fix:** the reserve names the tries that it replaces.
- **Guarded by** `a_put_whose_abort_was_lost_is_not_busy_with_its_own_earlier_try`.

## Puts that gave up emptied the disks

- **Symptom:** after a failover on an overloaded machine, 6,262 of 20,000 objects were left.
- **Wrong guess:** the record limit and the policy's thread. Then that waiting puts alone did it: bounding their claims left the story at 0 objects.
- **Cause:** while few disks are writable, all puts go to those. Each waiting put and each grant evicted, and then timed out. In a story
  with one writable disk at a time, 0 of 3,000 objects stayed. The original run was not repeated, so this is the likely cause and not a proven one.
- **Fix:** waiting puts and writes under way get half of a disk between them. A quarter would let one frozen writer stop a small cluster's puts.
- **Guarded by** `puts_that_wait_for_room_and_give_up_do_not_empty_the_few_disks_that_are_open`.

## One tenant's word evicted another's objects

- **Symptom:** a client that said it could not reach the empty disks made the full ones evict, for its own puts and for everybody's.
- **Fix:** the room counts until a second tenant agrees, or no other has objects. Meanwhile that tenant's puts evict only its own.
  Declining them all was not built: one wrong `--advertise` would then stop a cluster's saves while its second tenant was idle.
- **Guarded by** `a_tenant_that_says_it_cannot_reach_the_empty_disk_evicts_only_its_own_objects`.

## A drive that read only its superblocks never failed

- **Symptom:** its keys stayed `UNAVAILABLE` and could not be saved again. So did one bad copy on a disk that nobody else read.
- **Cause:** the trial read tried only the superblocks, and a copy was given up only after a client's good read of another.
- **Fix:** the trial also reads stored bodies, and judges the copy itself. If none of those it samples can be read, the drive
  has failed, also when they are one small object on one bad sector.
- **Guarded by** `a_drive_that_reads_its_superblocks_and_no_body_has_failed_and_loses_nothing` and `a_bad_sector_loses_its_copy_though_nothing_else_is_read`.

## A promotion forgot which blocks were hot

- **Symptom:** 100 blocks read eight times each were all evicted by a scan just after the primary was killed.
- **Found by** the first test of that on real processes. The policy's own test gave its standby every read, and passed.
- **Cause:** the primary told standbys of a block at most once a second, so they counted one use where it counted eight.
- **Fix:** within the same log budget, every use is told until the block's count saturates.
- **Guarded by** `eviction::the_hot_set_outlasts_a_scan_after_a_promotion`.

## A remount reused extent generations

- **Symptom:** after twelve lenders restarted at once, every put to them ended unavailable, refused as fenced. Gets worked.
- **Found by** the first run of the process tests. Tests that restarted one node had passed, since their puts went on
  failing only until the count caught up, or landed on another disk.
- **Cause:** a namespace counted its grants from zero each time it opened, also within one epoch. The node still held
  higher generations of that epoch, and rightly refused the writes.
- **Fix:** the primary keeps its highest grant, and a namespace that opens counts on from it.
- **Guarded by** `fences::extent_generations_keep_rising_across_a_remount` and `lenders::many_lenders_restart_at_once`.

## Address flags were not checked

- **Symptom:** `kvkeep status --masters nonsense` reported an unreachable master, not a bad command line.
- **Found by** the test of mistakes on the command line.
- **Cause:** clap prefers a type's `From<&str>` to its `FromStr`, and only the latter checks.
- **Fix:** `Address` names its parser, which covers every flag of every command.
- **Guarded by** `bad_input::mistakes_on_the_command_line_are_named_and_change_nothing`.

## `get KEY /dev/stdout` replaced the file that output was redirected to

- **Symptom:** a script's earlier and later output vanished.
- **Found by** trying the commands from a script.
- **Cause:** `get` follows links and renames a finished file into place, and `/dev/stdout` is a link to that file.
- **Fix:** paths that name a descriptor are written in place.
- **Guarded by** `commands::put_get_and_remove_tell_their_outcomes_apart`.
## Forgetting an empty disk crashed the primary

- **Symptom:** a panic, on a namespace number that was no longer in the catalog.
- **Found by** the simulator, in 5 of its first 200 seeds.
- **Cause:** one command both hid the namespace and deleted it, and the primary looked it up to act on the first.
- **Fix:** a namespace that goes at once is never reported as hidden.
- **Guarded by** `mounts::a_disk_is_forgotten_by_an_operator_or_after_the_retention`, and the simulator's fixed seeds.

## A disk that had moved read as a miss

- **Symptom:** `MISS` for a saved object, in 19 of 3,000 seeds, all with a cloned disk.
- **Found by** the simulator.
- **Cause:** the client took "I don't export that namespace" for "the object is gone". The disk may be at another address.
- **Fix:** that answer is `UNAVAILABLE`.
- **Guarded by** the simulator's check of every miss.

## A rollback of one command went unnoticed

- **Symptom:** the only master's disk went back to just before a removal, and the removed key hit again.
- **Found by** the first test of the lost-history check.
- **Cause:** an epoch was taken to end where the next began. The log's own entries lie between, and hid the lost positions.
- **Fix:** each epoch records the position of the last command before it.
- **Guarded by** `mounts::a_disk_that_has_seen_lost_history_serves_nothing_until_it_is_emptied`.

## A slow standby was sent snapshots for ever

- **Symptom:** a standby with 400 ms syncs never stopped recovering.
- **Found by** the replicated log's random faults.
- **Cause:** the primary compacted the log that followed each snapshot before the standby had acknowledged it.
- **Fix:** the primary keeps the log that an answering standby needs, up to a limit.
- **Guarded by** `random::history_survives_random_faults` in `kvkeep-consensus`, which found it at seed 13.

## A master's release from recovery was hidden in a snapshot

- **Symptom:** a primary with two recovering voters neither committed nor stepped down.
- **Found by** the same test, in 2 of about 11,000 seeds.
- **Cause:** the entry that ends a voter's recovery reached it inside a snapshot, so it never saw the entry, while the
  primary went on expecting it to count soon.
- **Fix:** sending a snapshot cancels the releases that it covers, and the primary offers a new `Rejoin` or steps down.
- **Guarded by** `stories::a_voter_whose_release_came_inside_a_snapshot_is_offered_a_rejoin`.

## A master that a snapshot brought level stayed recovering

- **Symptom:** on an idle cluster, a master installed a snapshot and never became a standby.
- **Found by** the test written for the bug above. The whole-system simulator showed the same symptom.
- **Cause:** `Rejoin` was offered only once the library saw the master as replicating, which takes one more entry.
- **Fix:** it is offered once the master has matched the log. Random runs now end with no load, which had hidden this.
- **Guarded by** the same story.

## Every-voter elections split for ever

- **Symptom:** after a cold start with one slow disk, 70 terms passed with no primary.
- **Found by** the replicated log's random faults, in 2 of about 30,000 seeds.
- **Cause:** each candidate's poll waited for the slow master, which granted them all at once, so all stood at once.
- **Fix:** after a failed ballot, a candidate pauses for a random and growing time between its poll and standing.
- **Guarded by** `stories::one_slow_voter_does_not_split_every_vote`.

## A planned handover failed puts

- **Symptom:** five handovers under a light load left one to eight puts `UNAVAILABLE`. Nothing saved was lost.
- **Found by** a process test that expected no failed call.
- **Cause:** a commit in flight when the primary changes may have taken effect, so the client must not start over.
- **Fix:** the primary stops granting, and hands over once its reservations have finished, or after half a second.
- **Guarded by** `routine::the_primary_is_handed_round`.

## A TLS data connection never opened

- **Symptom:** with credentials, every dial of a node waited until the listener gave up.
- **Found by** the first test of a blocking stream with TLS.
- **Cause:** the shared handshake reads until the socket would block, and the blocking socket waited instead of saying so.
- **Fix:** during the handshake it reports that, and the caller waits in `poll`.
- **Guarded by** `streams::large_bodies_cross_intact_in_both_directions`.

## A change of masters looked finished before it was

- **Symptom:** one master was grown to three and then killed. The other two never elected a primary.
- **Found by** the process tests, pinned to two cores.
- **Cause:** the status showed a membership as soon as it was appended, so `masters add` returned during the joint step,
  when the old voters' majority was still needed. A rolling restart that waits on the status had the same gap.
- **Fix:** a master shows as a standby, or vanishes from the list, only once the change's last step has committed.
- **Guarded by** `stories::the_first_master_may_die_the_moment_that_the_status_shows_two_standbys`.

## A log entry could make every later snapshot unreadable

- **Symptom:** after a `Mount` entry with an impossible geometry, the catalog wrote snapshots that it refused to read.
- **Found by** the first run of the entry fuzzer, which checks that every state survives a snapshot. No running cluster
  has met it, since the primary checks a geometry before it proposes one.
- **Cause:** the snapshot reader checked the geometry, and the state machine did not.
- **Fix:** the state machine ignores such a mount. The same fuzzer overflowed the epoch with a `Promote` of 2^32 - 1,
  which now saturates.
- **Guarded by** `kvkeep-fuzz`'s `entries`.

## A snapshot's header could ask for 55 GB

- **Symptom:** reading a mutated snapshot of 351 bytes passed the fuzzer's limit of 1 GiB.
- **Found by** the snapshot fuzzer. On disk the header is behind a checksum, so rot could not have caused it.
- **Cause:** the index was sized from the header's count of objects, up to 2^32, before any record was read.
- **Fix:** the count is bounded by the number of records that the file has room for.
- **Guarded by** `kvkeep-fuzz`'s `snapshots`.

## At the record limit, a new disk never filled

`bench fleet` had 500 clients save 1.7 million keys to their own new disks, which ended up holding 11,000. At the record
limit each put evicted from the disk that it went to, so the old disks kept their stale records for ever. Victims now
come from disks drawn by their size. Guarded by `at_the_record_limit_a_new_disk_takes_its_room_from_the_old`.

## A get of 100,000 keys overran its deadline and loaded 1%

- **Symptom:** `get_many_into` of 100,000 small keys with a 60 s deadline returned after 96 s with 1,024 hits.
- **Found by** the [audit](audit.md), reading back a restarted lender's keys in one call.
- **Cause:** a load looks at every slot for slow reads each 20 ms. That look took longer than 20 ms, so another was due
  at every finished read, under the lock that the deadline's timer needs. Each failed read also rescanned every slot.
- **Fix:** the pause grows with the call, and a failure retries only its own slot. The same call takes 1.9 s.
- **Guarded by** `test_a_very_long_batch_ends_whether_its_node_is_up_or_not`.

## A put gave up at once while its only nodes were silent

- **Symptom:** `UNAVAILABLE` in 10 ms, with 5 s of deadline left, just after the nodes were restarted or woken.
- **Found by** the audit. A node that is starved of CPU for a second would have done the same, with no fault at all.
- **Cause:** the primary answered "too few hosts", which is final, unless a namespace was already being reopened.
- **Fix:** it answers "later" while a silent or stalled disk that would suit is not yet dormant.
- **Guarded by** `a_put_waits_for_the_only_disk_while_it_is_silent_and_not_once_it_is_dormant`.

## A restarted lender's first calls raced its own mount

- **Symptom:** a get straight after the constructor was `UNAVAILABLE` for an object on the client's own disk. And if the
  mount was refused, as for another tenant's file, the first put waited out its deadline instead of going elsewhere.
- **Found by** the audit.
- **Cause:** the lookup reached the primary before the mount, so the disk was still silent. The client asked whether its
  disk had failed only at the start of a put.
- **Fix:** a lookup names the lent disk that hides a key, and that disk's lender waits. The client asks at every retry.
- **Guarded by** `test_a_restarted_lenders_first_get_waits_for_its_own_disk` and
  `test_a_put_that_waits_for_a_mount_goes_elsewhere_when_the_mount_is_refused`.

## An abort or a disconnect could leave a key busy for up to a minute

- **Found by** the audit, reading the primary.
- **Cause:** a reserve that names a stored key waits for a quorum check. An abort or a disconnect in that time found
  nothing to cancel, and the grant that followed lasted until its deadline.
- **Fix:** a closed connection's waiting reserves are withdrawn, and an abort is repeated behind them.
- **Guarded by** `an_abort_or_a_disconnect_that_overtakes_a_quorum_check_still_frees_the_key`.

## A get into an array of Python objects overwrote its pointers

- **Symptom:** `get_into` took a NumPy array of dtype `object`, and the script that called it went no further.
- **Found by** the audit. Such an array exports a writable buffer.
- **Fix:** it is refused by name. **Guarded by** `test_a_bad_buffer`.

## An overloaded node delivered nothing

A hot prefix asked for at twice its nodes' bandwidth loaded at 0.00 GB/s in `benchmarks/on_time.py hot`. Reads ran oldest
first, so each began just before its deadline. Loads that have not begun in time now give way
([slow-nodes.md](slow-nodes.md)). Guarded by `a_load_that_has_waited_too_long_gives_way_to_a_new_one`.
## One tenant's slow peers could take every thread of a node

- **Symptom:** with 512 frozen readers, every other client was refused for 10 s, and with trickling writers for 30 s or
  more. Peers that sent one byte of a request, or of a handshake, held threads without being admitted at all.
- **Found by** reading the limits against the promise that slow peers hold nothing.
- **Cause:** places went first come, first served, and time limits were the same however full the node was.
- **Fix:** spare places for tenants that hold few, 2 s a chunk on a crowded node, no waiting outside a transfer once 64
  threads are, and handshakes newest first. Cutting off the slowest peer on demand would need a lock and a registry on
  every request; a deadline chosen as each chunk begins needs neither.
- **Guarded by** `slow_peers` in `crates/cli/tests/operations`.

## One lost packet held a load up for a second

- **Symptom:** with 1% loss between machines, loads had a p99 of 1.1 s.
- **Cause:** the kernel waits a second to resend a connection's opening packet, and at least 200 ms for any other.
- **Fix:** an unanswered dial is joined by another, and sockets ask for a lower floor ([many-machines.md](many-machines.md)).
- **Guarded by** no test of its speed. The tests in `crates/io/net/src/socket.rs` check how such dials end.

## A handover came to nothing

- **Symptom:** `kvkeep handover` waited out its timeout, and the primary stayed.
- **Found by** `master_disks::an_empty_disk`, once in a few runs on a busy machine.
- **Cause:** the chosen standby had caught up and was still loading its snapshot, so it ignored the one offer.
- **Fix:** the command asks again every two seconds until its deadline.
- **Guarded by** that test.
## A long save evicted its own head

- **Symptom:** `a_prompt_larger_than_the_cluster_keeps_its_head` failed about once in four loaded runs of the suite, with
  4 leading blocks left of about 500 that fit.
- **Cause:** the policy knew only committed blocks. While a block waited for room or for its write, the one before it
  looked like the chain's tail, and the save's own demand for room evicted it. Replayed against the master with commits
  in random order, 166 of 200 seeds kept under three quarters of what fits.
- **Second cause:** with that fixed, 5 seeds still failed. A save repeated its first eight draws of a disk, so on two disks
  it could put seven blocks in eight on one. That disk filled early, and its headroom came out of the chain's middle.
- **Fix:** the primary notes each block whose successor is granted or told to wait, and eviction passes over chains that
  end in one, unless a put could get room in no other way. A cluster with no more disks than the stripe is wide draws
  each block's disk afresh. On a larger one, a chain that fills a whole disk of its stripe can still be cut there.
- **Guarded by** `a_long_save_keeps_its_head_in_whatever_order_it_commits` and `saves_that_do_not_fit_together_all_finish`.

## A put was saved on a range that was never written

- **Symptom:** `SAVED`, and then a miss. No wrong byte, since the node did not hold the object.
- **Found by** the simulator, in 1 of 100,000 seeds. No other test came near it.
- **Cause:** a reserve was resent to a new primary under the same object id, granted, and written. The first master was then
  elected again, received the first sending, and reserved another range. The commit names only the key and the id, so it
  consumed that reservation.
- **Fix:** the client never writes a grant for an id that it asked for twice. It aborts, and asks under a new id.
- **Guarded by** `a_grant_for_an_id_that_was_asked_for_twice_is_never_written`, and the simulator, which now checks that each
  record was written where it says.

## A master said that it had recovered before its disk did

- **Symptom:** the group waited for an operator after two bad disks that came one after the other, in 3 of 100,000 seeds.
- **Found by** the simulator.
- **Cause:** the power failed within a sync of a master's recovery. Its disk was still marked bad when the next one went.
- **Fix:** a standby reports itself `recovering` until the mark is durable.
- **Guarded by** the simulator, which spoils the next disk as soon as a master says that it has caught up.

## A sound copy on a dead node read as a miss

- **Symptom:** `MISS` for an object with one corrupt copy and one on a killed node, in 1 of 100,000 seeds.
- **Found by** the simulator.
- **Cause:** the second lookup no longer listed the unreachable copy, and the client forgot it.
- **Fix:** after any broken connection, running out of copies is `UNAVAILABLE`.
- **Guarded by** the simulator's check of held locations.

## A node's first health check was reset

- **Symptom:** a reset connection, in 7 of 500 starts on a busy machine.
- **Found by** `a_process_is_healthy_from_its_start_and_ready_once_it_can_serve`.
- **Cause:** the node listened before its web server was set, and took the request for a bad handshake.
- **Fix:** the web server is set first.
- **Guarded by** that test.

## The first evictions stalled a large master

- **Symptom:** a turn of 370 ms just after a fill to 60 million records, and once a false failover.
- **Found by** `bench fleet`. `bench policy --puts` then showed batches of up to 780 ms in the policy alone.
- **Cause:** very likely the 240 MB table of ghosts, which was allocated whole and first touched within one batch.
- **Fix:** each eviction readies 256 bytes of it.
- **Guarded by** `the_memory_of_evicted_blocks_grows_in_small_steps_and_then_works`.

## Lookups could keep puts and snapshots waiting

- **Symptom:** while lookups kept the policy's thread busy, a put had no answer until 4,096 were waiting, and no snapshot began.
- **Found by** reading the code, and shown by a story whose policy is never back in time.
- **Cause:** puts and snapshots looked for the policy at the start of a flush. It came back at the end, and left again at once.
- **Fix:** it stays for the next flush if a put missed it. A snapshot's ranks are taken whenever it comes back.
- **Guarded by** the two stories named `…although_lookups_keep_the_policy_busy`.

## A cluster of few disks outgrew its record limit

- **Symptom:** one disk with a limit of 530,000 records kept a quarter of all further puts, at 256 puts a flush.
- **Found by** reading the code, and shown by a story.
- **Cause:** the 16 bursts chosen ahead were all of one disk and shared one stock, yet each used up a burst of the flush's allowance.
- **Fix:** a burst that was chosen ahead costs only the victims that it gave.
- **Guarded by** `one_disk_keeps_to_a_large_record_limit_under_ceaseless_puts`.

## One put could empty most of a disk

- **Symptom:** a full disk of 20,000 small objects and one broken chain of 8 MiB blocks fell to 24% after a put of 8 MiB.
- **Found by** reading the code, and shown by a story.
- **Cause:** victims chosen ahead were counted at the disk's mean size, and all were evicted whatever their own.
- **Fix:** eviction stops when it has enough, and the rest go back into the stock.
- **Guarded by** `large_victims_among_small_objects_do_not_empty_a_disk`.

## A disk with 5 TiB free had no room

- **Symptom:** an 8 TiB disk lost three objects in four, as in a purge. Once its unwritten end was used up, its free map refused 20 MiB, so a put would have evicted.
- **Found by** reading the code, and shown by a test of the free map.
- **Cause:** a disk written in sequence listed only holes near a 4,096th of its longest. The sweep that lists the others again is paced by all the free space, and the long hole ran out first.
- **Fix:** that higher floor is gone. It had saved no time that showed.
- **Guarded by** `small_holes_are_ready_when_the_long_one_runs_out`.

## Saves ran one at a time on a lossy link

- **Symptom:** at a 5 ms round trip and 3% loss, up to 8% of blocks missed their deadline, on a link with room to spare.
- **Found by** `benchmarks/far_link.py`, beside an older build.
- **Cause:** one read over 50 ms was taken for a full link, and halved the client's writes.
- **Fix:** while reads are prompt on average, one must run three times as long. [The options](many-machines.md#a-lost-packet-looked-like-a-full-link).
- **Guarded by** `a_read_that_lost_a_packet_takes_no_streams_from_saves`.

## A crowd mixed up its two clients' calls

- **Symptom:** `chaos crowd` panicked with "each call completes once", in three of four processes of one audit.
- **Found by** the audit's busy runs.
- **Cause:** its reader and writer shared a queue, and each client numbers its own tickets.
- **Fix:** each has its own queue, and the Rust client's page says why.
- **Guarded by** `a_crowd_tells_its_two_clients_calls_apart`.

## A busy fleet outgrew its record limit

- **Symptom:** after ten seconds of batched puts, a limit of 6 million records held 7 million.
- **Found by** the count of objects in the fleet benchmark's audit.
- **Cause:** a flush evicted at most 1,024 records, but could grant any number that had waited for the policy's thread.
- **Fix:** each grant adds one to what the next flush may evict.
- **Guarded by** `eviction_keeps_up_however_many_puts_share_a_flush`.

## Blocks whose pins had been lifted outlasted a scan

- **Symptom:** 178 to 228 formerly pinned blocks stayed in a cache of 500, where 126 had.
- **Found by** `pins_outlast_a_scan_but_cannot_fill_the_disks`, which failed one run in three.
- **Cause:** the master had stopped telling the policy of chains with nothing stored, which its clock counts.
- **Fix:** it tells it again, and all of 12 runs keep 126. Why the model is this sensitive to its clock's rate is not understood.
- **Guarded by** the same test.

## A held location missed while its copy was sound

- **Symptom:** `read_into` gave `MISS`, not `UNAVAILABLE`. Its copy was on a disk that was failing for a while, and the object's other copy had rotted.
- **Found by** the simulator, once in 100,000 seeds.
- **Cause:** a new lookup made the client forget a refusal that was worth retrying, even if it no longer listed that copy.
- **Fix:** we first kept the refusal of an unlisted copy as a doubt. A copy that was hidden from the start had no refusal to
  keep, so now each lookup says whether the object has hidden copies.
- **Guarded by** `a_corrupt_copy_is_a_miss_only_if_no_other_is_hidden` and `a_rotten_copy_beside_one_that_is_out_of_reach_is_no_miss`.

## A report that started over dropped a disk's records

- **Symptom:** after a partition that outlasted the lease, a sound disk came back without most of its objects.
- **Found by** the simulator, in 6 of 60,000 seeds. Its pages hold as few as 2 copies. Real ones hold 16,384, more than any disk of the chaos tool.
- **Cause:** a node that sent its mount twice answered two fences, and the second started its report over. Pages were asked for as
  "first" or "next", so the last page of the old report passed for the whole of the new one.
- **Fix:** each request and each page names its offset. The node keeps no cursor.
- **Guarded by** `a_page_that_was_on_its_way_when_a_report_started_over_loses_nothing`.

## A master could not read its own log back

- **Symptom:** a master applied nothing more, won an election, and never became primary.
- **Found by** the simulator, once in 60,000 seeds.
- **Cause:** one sync held entries and then their replacements. Reading back stopped at the first record, which seemed to follow a gap.
- **Fix:** a frame is read to its end.
- **Guarded by** `so_are_those_that_replace_entries_of_the_same_sync`.

## A replaced voter won with its partner's old disk

- **Symptom:** two entries at one index.
- **Found by** the simulator, in 3 of 60,000 seeds.
- **Cause:** all three had [the two bad disks that no rule survives](master-rejoin.md#a-demoted-master-that-returns), and the simulator
  did not count the replaced voter as one. In two, the partner could hear the master that knew better, but only the candidate listened.
- **Fix:** a recovering voter listens too. The simulator spoils no disk until a replaced voter has heard.
- **Guarded by** `nor_can_it_if_only_its_partner_hears_the_witness`.

## A lost order held up a purge

- **Symptom:** a disk erased nothing for 30 s.
- **Found by** the simulator, once in 60,000 seeds.
- **Cause:** a link was reset under an order to copy. The node was back before it counted as silent, so the copy's grant stayed open.
- **Fix:** a copy is given up with its link.
- **Guarded by** the simulator's check that every purge finishes.

## `purge` failed when the primary died

- **Symptom:** "the request may or may not have taken effect", though the purge went on.
- **Found by** the chaos tool, in 1 of 8 runs.
- **Fix:** a purge, a drain or a quota is asked of the next primary.
- **Guarded by** `the_purge_command_waits_through_a_failover`.

## A node kept four times its RAM cache

- **Symptom:** 141 MB of heap stayed resident, with a cache of 32 MiB.
- **Found by** the test below, in about one run of ten.
- **Cause:** we think that mimalloc gave each disk thread a large page for cached chunks, which one chunk kept resident. Purging each second did not help.
- **Fix:** cached chunks come from the node's own pools, in steps of 16 KiB. 60 runs of 60 then passed.
- **Guarded by** `after_bursts_of_reads_a_node_holds_little_more_than_its_ram_cache`.

## A tenant's records could outlast its credential

- **Symptom:** a peer whose records never ended where a message did kept its lane after its authority was retired. One that sent a byte
  in each record kept a buffer for ever.
- **Found by** reading the lane's code.
- **Fix:** trust is checked at every message, and one time limit covers a whole chunk.
- **Guarded by** `retiring_an_authority_ends_the_connections_that_it_vouched_for` and `a_peer_that_trickles_a_body_in_tiny_records_is_dropped`.

## A master that was catching up led alone

- **Symptom:** two entries at one index.
- **Found by** the simulator, once in 80,000 seeds.
- **Cause:** a master on an old disk was sent a snapshot from just after a `recover`, when it had been the sole voter. It was cut off
  before the next entries came, and a sole voter needs no one's vote.
- **Fix:** a sole voter that has heard a later leader marks its disk as bad until it has recovered.
- **Guarded by** `and_does_not_lead_alone_when_it_is_cut_off_before_it_has_caught_up`.

## That mark then stopped a growing group

- **Symptom:** two masters with sound disks waited for an operator, saying that most disks were damaged.
- **Found by** the simulator, once in 100,000 seeds, after a `recover`. Adding a second master does the same.
- **Cause:** the sole voter lost the entry that promoted the other in a crash, heard that one lead, marked its disk, and crashed again.
  It was the whole outgoing half of the joint membership, so no election could be held.
- **Fix:** being behind is a state of its own, which bars only an election of that master alone.
- **Guarded by** `a_sole_voter_that_crashes_twice_as_its_group_grows_needs_no_operator`.

## A primary that woke served an expired object

- **Symptom:** a hit 3 s after the object's time to live had ended.
- **Found by** the [audit](audit.md). The chaos checker allows 20 s, so it could not see this.
- **Cause:** the threads that answer lookups took the time from the core thread's last tick, which was before the freeze.
- **Fix:** they read the clock themselves.
- **Guarded by** `a_master_that_wakes_from_a_pause_offers_nothing_that_expired_meanwhile`.

## A slow sync refused puts at once

- **Symptom:** a put with a minute's deadline failed at once for want of hosts.
- **Found by** holding every `fsync` for 1.2 s under the process tests, in a search for tests that fail by chance.
- **Cause:** a node reported a slow sync as it does failing writes, and a put waits only for a disk that is expected back.
- **Fix:** a slow sync is a health of its own, which puts wait for.
- **Guarded by** `a_put_waits_for_the_only_disk_while_its_sync_is_slow_and_not_while_its_writes_fail`.

## A disk was blamed for its old address

- **Symptom:** `disk_unreachable` for five minutes after a node came back at a new address, while one client's saves avoided it.
- **Found by** asking why one run of the Kubernetes test in twenty took 296 s longer.
- **Cause:** a client kept its failures by address, and reported them by disk.
- **Fix:** the report names the address, and the primary ignores it unless the disk is still there.
- **Guarded by** `a_disk_that_has_moved_is_not_blamed_for_its_old_address`.

## Three outages of a drive cost a sound copy

- **Symptom:** a node dropped a copy as corrupt, though no byte of it was damaged.
- **Found by** the simulator, in about one seed in 10,000.
- **Cause:** a copy is given up after three failed reads with good reads of others between them. Separate outages of the whole drive fit that too.
- **First fix:** a failed trial read cleared every copy's strikes. An outage that ended before its trial read still counted, and one seed in 100,000 found that.
- **Fix:** there are no strikes. The trial repeats the very read that failed, between good reads of the drive.
- **Guarded by** `repeated_outages_lose_no_copy` and `a_bad_sector_loses_its_copy_and_an_outage_loses_none`.
