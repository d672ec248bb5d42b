# B222, B207, B264, B267: transformers' `save` computed at other positions than `generate`

**Found by** an independent test of the connectors (model-run), in a sweep over transformers' architectures.

**How it showed.** With a decoder of the RoBERTa family, the second turn of a talk hit and answered wrongly. With ProphetNet each hit raised.

**Cause.** `generate` passes positions from 0. Given none, as by `save` or a user's own loop, these models count from their pad token. The guards take both for
the default. And the trial never went on from a prefix, which ProphetNet can do only by single tokens.

**Fix.** The trial also runs its prompt in two calls, once with positions and a mask and once without. A model that raises, or whose state differs from that of one
call, runs without the cache.

That also mends B207, which an existing test showed by failing the new trial. An attention function that is registered without a mask function is causal only from the
first token, so each hit gave wrong tokens. That test's model now has a mask.

An independent test of this fix (model-run) found that TrOCR still answered wrongly, as it leaves a call's pad tokens out of its count (B264). The trial's prompt now has one.
Another found B207 still there in a model of one layer, whose attention shows in no state (B267). The trial now compares logits too.

**Tests.** `test_an_attention_function_without_a_mask_gives_the_uncached_output` in `test_transformers.py`, and `test_a_model_that_does_not_resume_as_generate_would_is_not_cached` in `test_transformers_origin.py`.

**Cost.** Those models are not cached. Of the 98 architectures that the sweep could run, only those seven lost their hits. A trial computes 768 tokens in place of 448.
