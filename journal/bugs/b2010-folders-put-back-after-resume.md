# B2010: newer folders that are put back after `resume` undo its puts

**Found by** reading [the rule of one panel](../one-panel.md), and then shown on real processes (model-run).

**How it shows.** A folder from before the first node is resumed beside a new node, and saves 10 keys. The newer folder is put back with that node down, and serves their earlier values.

**Why a new client can't tell.** `resume` exists for a folder that names no witnesses, so it must take puts with none of the newer folder's disks in reach. Those disks and that folder are then untouched.
Once they are back, a new client and every server hear just what they would after a plain restart, which must serve its values.

That argument does not cover a running client, such as the script's.

**Tried and undone.** Where the folder awaited an operator, `resume --drop-hidden` first made a successor cluster, as `recover --nodes-lost` does. Each scene ran once, on real processes.

| Scene | Today | With the new id |
|---|---|---|
| The script's running client, once the newer folder is back | 10 earlier values | 10 `UNAVAILABLE` |
| A new client there | 10 earlier values | 10 earlier values |
| A node that had joined is down during `resume`, and returns | It opens | It exits, until its disk file is deleted |

The last row is a new step after a correct `resume`, so the change stayed out. By reading, `--masters-are-current` could not take a new id at all, since a new cluster keeps no object.
A fix needs a successor that accepts its predecessor's disks, and that would still protect only running clients.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): `resume` works only on folders of 0.3.0 and earlier, and restarted masters change no seat. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `an_earlier_folder_is_not_resumed`. Its script restarts the master before the first node, so its first put is now refused. It has been deleted.
