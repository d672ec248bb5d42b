# B513: the cluster's hit rate was always 100% under the engines

**Found by** sending vLLM and SGLang eight cold prompts and one that hits.

**How it showed.** `status`, the page and Grafana all said 100%.

**Cause.** The adapters look prompts up with `origins`, which counted no miss. No test went from an engine to `status`.

**Fix.** See [counting the hit rate](../hit-rate.md#the-engines-lookups).

**Test.** `test_status_gives_the_true_hit_rate` in `test_vllm_faults.py`, and `test_a_second_server_hits` in `test_sglang_server.py`. Both compare exact counts.

**Cost.** None.
