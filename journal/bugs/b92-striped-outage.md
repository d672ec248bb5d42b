# B92: with one of four legs away for 150 s, the drive passes for good and its objects are dropped

Open. Found by an independent test of the fixes of the disks (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Effect.** The journal leaves only outages "of under a quarter of a disk's objects". Here none of 40 can be read, all 40 are dropped,
  and `status` lists no problem a minute into the outage.
- **Cause.** `read_drive` (`flush/trial_read.rs`) counts a sample as good if its first or its last block can be read. With one leg of four away,
  about one sample in 16 fails, and it takes four.
- **Proposal.** Count the suspects too: many unreadable copies at once are an outage. Or read whole samples.
- **Script:** `striped_outage_drops_objects.py` (3 minutes).
