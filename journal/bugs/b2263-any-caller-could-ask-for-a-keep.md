# B2263: any caller of a vLLM server could ask for a keep of seven days

**Found by** a study of 0.5.0 (model-read).

**Cause.** `kvkeep.keep` in a request was limited only by the cluster's longest keep, so one caller could fill its tenant's limit for a week. The manual told operators to strip the field.

**Fix.** A keep that is longer than both the server's `max_request_keep` and its own `keep` is declined. Neither is set by default.

**Tests.** `test_a_request_gets_no_keep_unless_the_server_allows_it`, and `test_a_request_learns_how_much_of_it_is_kept`.

**Cost.** Servers whose callers ask for keeps must set the option.
