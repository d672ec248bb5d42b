# Signed marks

## The problem

One disk's word that history was lost stops the cluster until `recover` empties it. It has to, since that disk may be the only one that saw a
removal. So a node that raised its mark's epoch, and mended the checksum, stopped everything ([B35](bugs/b35-refused-mount-believed.md), which lists the other options).

## The rule

The log holds a secret, and every mark carries a SipHash of its epoch, position and nonce. A mark that the log lacks, with a wrong signature, is a
damaged disk. Its mount is refused, and the roll call takes it for silent. That is why the check is safe: the witnesses' rule already holds when any disk is silent.
A wrong refusal can cost a disk and an alarm, and no more than that disk's death would.

| Question | Rejected, by reading | Chosen |
|---|---|---|
| What is signed? | Only the epoch and nonce, which needs no field in a grant. A liar could then claim a later position in any past epoch | The position too. A grant carries its mark's signature, under the grant's own seal, so that a client can't spoil a node's mark |
| Where is the secret? | In the masters' credential, which is rotated, and absent on loopback | In the log, from the first promotion. A backup shares it with all history that came after |
| What of a backup from before the secret? | Believing marks that say they are unsigned, since a liar would say so | Any mark is believed until every disk that the log had before the secret has mounted again or been forgotten |

The last rule needs no state of its own: the log keeps the last mount generation before the secret. It also covers a released backup that is restored after
an upgrade, and so makes a second secret. Its disks have seen lost history, never mount, and stay believed. A log with no disk believes any mark too, and has nothing to lose by it.
So an upgraded cluster is protected once its nodes have all started. If the disks are restored too, they do mount, so such a log [always believes a lender](bugs/lender-ignored-after-a-released-backup.md).

## Cost

Eight bytes in each grant and superblock, one hash for each grant, and one more log entry at a promotion. The time was not measured.
The extra entry moved the simulator's seeds.

## Tests

`a_false_mark_costs_only_its_own_disk` alters a real disk file, as the script that stopped 6b3d1a5 did. `core/catalog/tests/signing.rs` has backups from before and after
the secret. In the simulator's `with_false_marks` runs every mount is preceded by a forged one. The oracle allows no alarm there, and finds saved objects missing when signatures go unchecked.
