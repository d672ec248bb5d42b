# B2010: newer folders that are put back after `resume` undo its puts (open)

**Found by** reading [the rule of one panel](../one-panel.md), and then shown on real processes (model-run).

**How it shows.** A folder from before the first node is resumed beside a new node, and saves 10 keys. The newer folder is put back with that node down, and serves their earlier values.

**Why no rule closes it for a new client.** `resume` exists for a folder that names no witnesses, so it must take puts with none of the newer folder's disks in reach. Those disks and that folder are then untouched.
Once they are back, a new client and every server hear just what they would after a plain restart, which must serve its values.

**A fix that was not tried.** If `resume` made a new cluster, running clients would refuse to go back, and the script's is one of those. New clients would still be served.

**Script.** `tests/known_bugs/limits/folder_put_back_after_resume.py`.
