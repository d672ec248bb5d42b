# B793: after a preemption, `kept_tokens` could exceed the prompt

**Found by** reading. A prompt of 383 tokens was then told that 384 were kept. It was never released.

**Cause.** A preempted request is looked up again with its answer so far, and the keep used that lookup. With sliding windows it kept those within the answer, and not those that the prompt needs.

**Fix.** The keep ends where a lookup of the prompt alone would.

**Test.** `test_a_preempted_request_keeps_its_prompt_and_not_its_answer`.
