# B242: an empty folder of 0.3.0 took a put that the newer one undid

**Found by** an independent test of the third fixes of the witnesses (model-run).

**How it showed.** As [B163](b163-newer-folder-put-back.md), with a folder of 0.3.0 that named three nodes and held no object.

**Cause.** Such a log was given witnesses only if it had records.

**Fix.** Its nodes are seated either way, at no further cost. Test: `an_empty_log_that_names_no_witnesses_takes_no_put_without_its_nodes`.
