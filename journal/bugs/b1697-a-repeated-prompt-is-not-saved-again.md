# B1697: with `keep`, a prompt whose save had failed was never saved again (SGLang)

**Found by** an independent test of real servers (model-run).

**How it showed.** The only node restarted during the first save. Five repeats later the prompt loaded 0 tokens.

**Cause.** Only the save of a later page noticed a gap, and a repeat adds none.

**Fix.** Each rank remembers the pages whose save fell short, which the ranks agree on. It offers a prompt again when a request's hit ends at such a page.

**Test.** `test_a_prompt_whose_save_failed_is_saved_when_it_is_repeated`, with two ranks. Pipeline parallelism was not tried.

**Cost.** Up to 262,144 names in each rank.
