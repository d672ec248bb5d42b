# B1953: one moved folder gave every witness a new id at an upgrade

**Found by** an independent test of the fix for [B1756](b1756-backup-from-before-the-upgrade.md) (model-run). It was never released.

**How it showed.** One master's folder of three was moved during an upgrade with a full stop. All 60 objects were then `UNAVAILABLE` until an operator acted.

**Cause.** The log counted as copied if any voter's folder was a copy.

**Fix.** It does so only if the original, undamaged folders are no quorum, and so may lack a commit.

**Test.** `a_log_counts_as_copied_only_if_the_original_folders_are_no_majority`.

**Cost.** One copied folder no longer raises a doubt about others that are on snapshots of their drives ([K7](k07-everything-put-back.md)).
