# B824 to B826: three small leads

**Found by** reviews (model-run). Each test failed before its fix.

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| B824 | Behind LMCache, vLLM's log of a failed step held the tokens and the salt's digest, which together make a key | LMCache's plan shows only requests and blocks | `test_what_vllm_logs_of_a_failed_step_has_no_salt_or_tokens` |
| B825 | `lease = '1ms'` in a settings file blamed `--lease`, which nobody had typed | A server's error names the file whenever it blames a flag from there | `a_mistake_is_named_and_nothing_is_made` |
| B826 | The open bugs' scripts chose ports from the local clusters' range without claiming them | They claim them | `test_a_rig_claims_its_ports_as_local_clusters_do` |

LMCache still labels its metrics with the salt's digest. A plug-in is given nothing else to make keys from, so hiding it needs a second way to pass a secret.

B826 came from asking why a server once exited in `a_replay_goes_on_while_a_rack_is_frozen`. Such a script could take a port between its claim and the server's start.
That log was lost, so the cause is not known. Reading showed no race between local clusters themselves, and that test restarts no server.
