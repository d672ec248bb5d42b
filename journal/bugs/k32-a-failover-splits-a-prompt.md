# K32: a failover during a save left the prompt in two racks

**Found by** a model's reading of the code.

**How it showed.** In a story, a prompt's later blocks committed before a failover, and its head was saved again after it, in another rack.

**Cause.** A block took its rack from those before it, and a head has none.

**Fix.** It goes to the rack of the block that was stored after it. Every master learns of such blocks from the log.

**Test.** `a_prompt_whose_save_meets_a_failover_lies_in_one_rack`.

**Cost.** With racks, a chain with no stored parent costs a lookup for each run.

Masters that start from a snapshot now find those blocks too, since [it holds their parents](../one-tree.md).

**Ranks.** A failover also lost the note by which ranks that name a common key follow each other. With one between two ranks' saves, a lost rack cut 12 of 30 prompts.
From level 3 on the primary logs that note, in 49 bytes for each prompt, and only if there are racks. The script then showed no cut prompt in seven runs, and
`the_chains_of_one_prompt_share_a_rack_though_a_failover_comes_between_them` replaces it. Hashing the key to a rack was not built, since the first save would have to ignore room and load too.

**What is left.** No snapshot holds the notes, so a master that starts from one taken between two ranks' saves lacks theirs.
Under SGLang, a later turn's window may still lie in another rack: `tests/known_bugs/room/a_later_window_lies_in_another_rack.py`. SGLang saves the window before the turn's other pages, and does not say where the turn began.
The adapter could name the last page that it has saved or loaded as the lead's parent, which has not been tried.
