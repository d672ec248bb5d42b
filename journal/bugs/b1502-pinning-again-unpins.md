# B1502: pinning a hidden prompt again ended its pin

**Found by** an independent test of the core (model-run).

**How it showed.** Near the limit on pins, a prompt was saved again with `pin` during its node's restart, and was then evicted.

**Cause.** The old pin and the new one were counted together.

**Fix.** That of [B1101](b1101-saved-again-without-its-keep.md). A put has the room of the objects that it ends.

**Test.** `a_hidden_prompt_that_is_pinned_again_at_the_limit_keeps_its_pin`, which was written after that fix.

**Cost.** None.
