# A removed or replaced value returned

**Found by** the project's own records, and shown again on real processes by an independent stress test (model-run).

**How it showed.** A sole master came back on an older copy of its folder while one node was down. Ten seconds later, removed and
replaced values were hits. With no silence at all, a reader could also see a replacing put's value, and then the older one again.

**Cause.** Any three nodes, or all that were up, witnessed a removal, and a roll call ended once the rest had been silent for a lease.
Nothing made the two sets meet. A put's value was readable before its witnesses had answered, and an eviction had only one witness.

**Fix.** The log names a panel of up to seven disks. Half witness a removal. A majority must be heard in a roll call, and must witness
a change of panel. The catalog lists the keys whose last value has gone unwitnessed, and withholds their next value. So every master
knows, and one rule covers replacement, eviction, expiry, `forget` and lost copies, across a failover too.
[Recovery](../../docs/recovery.md#lost-history) has the rules. Removes now pass a hung drive, since they need only half. A purge also waited for such a drive to erase
itself, and now leaves it to `status`, as it does a dead one (`a_purge_does_not_wait_for_a_drive_that_takes_no_writes`).

## What was weighed

| Option | Verdict |
|---|---|
| Any three of all nodes witness | A roll call then needs all but two. Three dead nodes of 400 would need an operator |
| Remove the hidden object at commit, have that witnessed, and then save | The key misses in between, and a failover there loses both values |
| A panel of two may shrink on the word of one | Fails in the model (`HalfAgreeToLeave`): A alone becomes the panel, the log goes back, B alone witnesses a removal, the first log is put back, and A alone is heard |
| No change of seats during a roll call | Not needed once the call keeps its own copy of the panels. Without that copy it fails (`CallFollowsSeats`) |
| The retention forgets any witness | That would be silence again. It spares one without which the panel can't witness |

## What no fix can cover

Take two runs that are alike up to a backup of the masters. In one a value is then removed, and in the other nothing happens. Now put
back the masters' files, and those of each disk in reach that has stored anything since. Every process in reach is then in the same state
in both runs. In the second the value must hit, or every restart would empty the cache. So it hits in the first.

A disk that is out of reach can't be told from a dead one, so this bounds what any rule can give. With seven seats, dead and rolled-back
witnesses may number three together. The roll call still gives every disk in service a lease to speak, so while all are up one true mark is enough.

A log of version 3 names no witnesses. So the first roll call after the upgrade still ends on a lease of silence.

## Tests

- The model, `crates/core/catalog/tests/witnesses.rs`, holds in six searches of 5.2 million states in all, and fails without each of ten rules.
  With a free choice of the next panel among three disks it held in 29 million more. It has since gained lenders, `recover` and `forget`, and
  seven more rules. The rules were reasoned first, and the model was run after the code.
- The simulator no longer excuses silence, and a read of a later value now counts as being told. It catches two new broken guards.
  Its faults ended a roll call on silence in only about one run in a hundred, so every witness now stays away more often. It never
  noticed a next value served early, which the model and the stories cover. Its operator forgets the destroyed witnesses that `status` names.
- 30,000 seeds with `--turn-back` (10,000 to 39,999) broke no promise. In them 23 hits were of removed values, each after a witness had gone back in time too.
- `silence_never_ends_a_roll_call`, `a_replacement_and_a_purge_wait_for_a_witness_and_a_plain_put_does_not`,
  `a_put_of_an_evicted_key_waits_until_that_is_witnessed_across_a_restart_too`, and with real processes
  `a_witness_that_stays_away_keeps_restored_objects_hidden_until_it_is_forgotten`.
- The script in which a reader saw a new value and then the old one waits for a value that is no longer served. `a_replacement_and_a_purge_wait_for_a_witness_and_a_plain_put_does_not`
  takes its place, and fails if an unwitnessed value can be read.

## What it costs

- With two nodes, a restart of the masters serves no earlier object until both are heard, even one with two copies. If one never
  returns, `forget` drops them all. Two tests that expected hits there were changed.
- With over half of the witnesses down, removes fail, and so do puts of keys that have had a value. If they never return an operator must
  `forget` them. So must one whose cluster has only lenders, if most of those leave at once.
- Each eviction is an insert into a map on every master. While evictions go on, the witnesses sync and the log gains an entry up to
  20 times a second. A replacing put takes one more round of the log. None of this was timed.
