# B1584: after B1404's fix, a primary that returned counted evictions twice

**Found by** an independent test of that fix (model-run).

**How it showed.** The role of primary went from one master to another and back within the panel's window. The panel showed 1,104 evictions for 535.

**Cause.** The first master's series had a gap, and its rate took in all that was evicted during the gap.

**Fix.** The panel merges the masters' series first, and then takes the rate.

**Test.** With the new query in the tester's script, a real Prometheus gave 628, since it extrapolates to the whole window. The systemd guide's test runs the new query, but makes no handover.

**Cost, and what is left.** It costs nothing.
