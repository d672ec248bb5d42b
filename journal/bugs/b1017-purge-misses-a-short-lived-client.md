# B1017: purged bytes stayed in a local cache that a client opened only briefly

**Found by** an independent test of the user's interface (model-run).

**How it showed.** A client that opened and closed left the bytes in 80 of 80 tries.

**Cause.** Only the primary names the last purge, and nothing waited for it. A tenant that was never purged got no message, so a client could not know when to stop waiting.

**Fix.** The primary's announcement carries the purge, and `close` waits for that announcement. A folder that opens late is now erased at once, and not a second later.

**Test.** `a_client_that_only_opens_and_closes_erases_its_local_cache`.

**Cost.** While there is no primary, a client with a local cache lives for at least half its timeout. A primary of 0.4.0 names the purge just after its announcement, so a narrow race stays until it is upgraded.
