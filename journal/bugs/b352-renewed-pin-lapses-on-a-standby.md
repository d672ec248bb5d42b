# B352: a pin that was renewed on an idle cluster was lost at the next failover

**Found by** an independent test of the core (model-run).

**How it showed.** After 31 idle minutes, 20 blocks were pinned again. Seconds later, after a failover, a flood evicted them all.

**Cause.** The policy counts time in puts and reads. A standby hears of the pin before the read that goes with it, and so dated it to the last event before the idle spell.

**Fix.** A pin moves that clock on first, if it is behind.

**Test.** `a_pin_that_follows_a_quiet_spell_has_its_whole_lifetime`.

**Cost.** None.
