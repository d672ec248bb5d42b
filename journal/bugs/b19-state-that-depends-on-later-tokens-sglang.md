# B19: state that depends on later tokens was shared (SGLang, transformers)

- **Found by** an independent test of the SGLang and transformers adapters (model-run).
- **How it showed.** Wrong tokens from a hit. In SGLang: LongRoPE, dynamic RoPE under the transformers backend, a hit that ends inside
  one of Gemma 3's images, and HRM-Text under two flags that the keys leave out. In transformers: `quantize_dynamic`, Lily, Doge, and
  attention that looks ahead from all but the first token.
- **Cause.** SGLang's check refused one kind of attention and passed the rest. transformers' probe looked at one token, and allowed it to move by 25%.
- **Fix.** `adapter/causal.py` lists the kinds of RoPE that are known to be fixed, and SGLang admits only decoder attention. Any other
  request gets a key of its own, which also keeps SGLang's own cache from making the same mistake. transformers compares a block's state at
  every position, under two endings and alone, within eight roundings, also when the model changes after `load`.
- **Tests.** The first four in test_sglang_origin.py, and `test_state_that_depends_on_later_tokens_is_not_cached`.
- **Cost.** Those models and requests reuse nothing, and in SGLang their pages are still written, since the backend sees only hashes. 8-bit
  `quantize_dynamic`, which the manual listed, is no longer cached. New keys in transformers cost a prefill of 448 tokens.
- **Limits.** In 16 bits, a dependence under eight roundings can't be told from rounding. SmolLM2-135M and GPT-2 showed no difference at all in
  three data types, and four bidirectional layers moved SmolLM2's state by 24% in bfloat16, against a limit of 6%. FP8 in SGLang stays cached. Where its kernels take one scale
  for a batch, other requests move the state just as later tokens do. That was not measured, since it takes a GPU.
