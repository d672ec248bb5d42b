# B220: SGLang saved an adapter's state as the base model's

**Found by** an independent test of the connectors (model-run).

**How it showed.** A streaming session with `share_history` had a turn with a LoRA adapter between two without. Another server loaded 368 tokens of that talk and answered wrongly.

**Cause.** A turn goes on from the state of all earlier ones. SGLang shares it if that turn's key is the first turn's, whatever came between.

**Fix.** Once a streaming session's turns have had two extra keys, each further turn gets a random one.

**Test.** `test_a_session_shares_nothing_after_a_turn_with_another_adapter` in `test_sglang_server.py`.

**Cost.** Such a session shares only its turns before the change, in SGLang's own cache too.
