# B1763: `recover` called damaged folders empty, and advised an `init` that refused them

**Found by** an independent test of the fix for [B1003](b1003-a-boot-without-the-volumes.md) (model-run), with every master's log zeroed.

**Cause.** The advice ignored damage.

**Fix.** It now says to empty any damaged folder first. Only the wording changed, and it has no test of its own.
