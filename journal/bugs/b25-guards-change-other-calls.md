# B25: transformers' guards changed other calls, and valid calls raised

- **Found by** an independent test of the SGLang and transformers adapters (model-run).
- **How it showed.** A guarded model could not be pickled, its shallow copy ran the original's head, and later patches of its class were ignored. On a
  hit, a pad token raised `PrefixMismatch`, and router logits came back short. `save` raised under autocast.
- **Cause.** The guards were bound methods stored on the instance. They did not foresee the mask that `generate` infers, or read the model's
  configuration. The state's data type was probed once, and was not in the keys.
- **Fix.** The guards are in the class that defines each method. A pad token that `generate` would mask drops the prefix, as does any output for each
  token. Each key space has its own trial, with its own data types.
- **Tests.** From `test_a_pad_token_drops_the_prefix_…` to `test_a_compiled_forward_hits` in test_transformers_origin.py.
- **Cost.** Every model of a guarded class pays for one more function call.
- **What failed first.** A class's guard that passed a bound method recursed under `torch.compile`, which looks such a method up by name again.
