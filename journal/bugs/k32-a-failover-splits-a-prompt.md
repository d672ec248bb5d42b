# K32: a failover during a save left the prompt in two racks

**Found by** a model's reading of the code.

**How it showed.** In a story, a prompt's later blocks committed before a failover, and its head was saved again after it, in another rack.

**Cause.** A block took its rack from those before it, and a head has none.

**Fix.** It goes to the rack of the block that was stored after it. Every master learns of such blocks from the log.

**Test.** `a_prompt_whose_save_meets_a_failover_lies_in_one_rack`.

**Cost.** With racks, a chain with no stored parent costs a lookup for each run.

**What is left.** Masters that start from a snapshot do not know those blocks. Under SGLang, a later turn's window may still lie in another rack.

A failover also loses the note by which ranks that name a common key follow each other. With one between two ranks' saves, a lost rack cut 12 of 30 prompts, and none without it:
`tests/known_bugs/room/failover_splits_a_prompts_ranks.py`. Logging the note would cost an entry for each prompt, and has not been tried.
