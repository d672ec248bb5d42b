# gpt-oss's first step changed vLLM's keys

**Found by** an independent test of the connectors (model-run).

**How it showed.** In a program's own process, no turn of a chat after the first was saved. A server that had a readiness probe and then a reset shared with no other.

**Cause.** That model starts with RoPE's table in 32 bits, and the first step casts it. In those two cases the write was not known to be a step's.

**Fix.** The table counts as it is after that cast. A dummy step on an inspected model counts as a step.

**Test.** `test_a_cast_of_ropes_table_changes_no_key` in `test_vllm_memory.py`.

**Cost.** A change to that table which is below one rounding of the model's type changes no key.
