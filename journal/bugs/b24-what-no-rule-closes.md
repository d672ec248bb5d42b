# B24: servers that run different code or data under one `model_id` share state

**Found by** the project's own records. `other_data_under_one_model_id.py`, last in 4de68609, shows it: a layer reads a file, which changes while the name does not.

**This attempt** narrowed it. [A connector of the user's](b1730-a-connector-of-ones-own.md) now needs a name, [`any_connector`](k9-writes-into-vllms-kv-cache.md) no longer lets a name stand
for the weights, and [each transformers block](b1630-a-worker-forgets-its-note.md) carries its model's state for a fixed prompt. The script still shows the bug.

**Why no rule closes it.** Take two servers A and B with one name, whose code gets a value from a place that kvkeep does not read. They differ only on a prompt P, which A has saved.
Let B' be a true twin of A. Until B computes P itself, all that kvkeep can observe of B equals what it observes of B'. So any rule gives both the same answer: B hits and is wrong,
or B' misses. To refute this, name something that is seen before P is computed, and that differs for every such pair.

| Rule | Why it is not built |
|---|---|
| Save nothing from a pass that opens a file or a socket, as an audit hook shows | It would pass the script. But the value can be read before the pass, into memory that no walk reads |
| Compute one loaded block again at each hit, and compare | It sees only a difference in that block, and would pass the script by its choice of block. To see all, it must compute all |
| Share nothing that the user's code computed, even with a name | That closes it for code that gives a sign, by making every such twin miss |
