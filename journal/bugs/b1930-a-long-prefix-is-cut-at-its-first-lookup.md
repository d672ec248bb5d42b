# B1930: a long prefix was cut at its first lookup

**Found by** an independent test of B1803's fix (model-run).

**How it showed.** With a rate, `locate_prefix` of over 4,096 keys gave only 4,096 if its first lookup took over 0.1 s, though the load was due in 8 s.

**Cause.** The rule that ends a hopeless load judged lookups too. They have no buffers, so they seemed to be due at once.

**Fix.** It judges only calls that read.

**Test.** `a_long_prefixs_second_lookup_follows_a_slow_first`, which failed first.

**Cost.** None is known.
