# B1764: a restore in place under 0.4.0 hides objects at the next upgrade

**Found by** an independent test of the fixes of K7 and K15 (model-run).

**How it showed.** A backup from before the upgrade was written over every file, and 0.4.0 served it. At the next upgrade each disk took a new id, and `status` showed `history_unconfirmed`.

**Cause.** The files' attributes still say that they were written over, which is true. 0.4.0 does not clear them.

**Fix.** **Open.** The files look the same whether or not 0.4.0 has served them since, and in the second case they must not vouch. The advice in `status` brings the objects back.

**Test.** None.

**Cost.** Nothing has changed.
