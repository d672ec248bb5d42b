# B720: a torn copy was adopted without being read

**Found by** the simulator: `--encrypt --replay 364` at 301fbc18. Encryption only changed that seed's draws.

**How it showed.** A restored file took a new id, and adopted a copy that its former id had on record. The copy was evicted, a put began to overwrite it,
and a power cut kept its index entry. At the next mount it was adopted again, and counted as a good copy until a read failed its checksum. No wrong byte was served.

**Cause.** A record under the former id shows that a copy was whole when the file took its new id. It was believed at every later mount too.

**Fix.** Only the process that took the new id names the former one. Its index in memory is exact. After a restart every copy is read before it is adopted.

**Cost.** A node that is killed while it adopts reads the rest through, and so opens later.

**Considered.** Clearing the former id when the disk opens would spare that, but no write could be admitted until the superblock was durable.

**Test.** `a_former_id_vouches_for_no_copy_after_a_restart`.
