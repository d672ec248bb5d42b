# B421: vLLM's start stalled on a window that LMCache refuses

**Found by** an independent test of the fixes (model-run).

**How it showed.** With a window of 65 tokens and blocks of 32, in the `lmcache_driven` mode, vLLM neither started nor said why.

**Cause.** LMCache needs a window that is shorter than a chunk to be whole blocks. Its server logs the error and sends no reply, so the worker waits out `lmcache.mp.mq_timeout`, which is 300 s.

**Fix.** In that mode the worker runs LMCache's check first, and stops with its message.

**Guessed wrongly.** That the `engine_driven` mode always makes that check too. It takes any window if there is one KV cache group, and an independent test (model-run) found that the first fix refused such models.

**Test.** `test_a_window_that_the_server_would_refuse_in_silence_is_an_error_at_once` in `test_lmcache_window.py`.

**Cost.** None.
