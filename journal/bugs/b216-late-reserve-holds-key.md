# B216: a put was `BUSY` with no other put under way

**Found by** an independent test of the core (model-run). It may be what gave two unexplained `BUSY` answers in a run of the recorder, whose logs are gone.

**How it showed.** A reserve was delayed on its way to the primary. The client went over to a standby and finished the put there. The reserve then arrived, and held the key for 16 s.

**Cause.** The primary dropped a relayed request that a later one had overtaken, but took any that came directly.

**Fix.** It drops both. An abort is the exception either way, since it is sent only once.

**Test.** `a_request_that_the_other_way_has_overtaken_is_dropped_unless_it_is_an_abort`. It cost one comparison for each request.
