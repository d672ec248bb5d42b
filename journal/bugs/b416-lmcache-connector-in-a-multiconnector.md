# B416: the LMCache connector failed every request inside a `MultiConnector`

**Found by** running both of kvkeep's connectors in one server.

**How it showed.** The first request got HTTP 500: "Connector 'LMCacheConnector' is not registered".

**Cause.** `MultiConnector` finds the class of a child's statistics by its name. Only kvkeep's own connector had registered one.

**Fix.** This one does too. Both together then gave no wrong answer in 301 that were checked, in either order, with hang-ups, forced resets and frozen nodes.

**Test.** `test_multiconnector_finds_the_class_of_our_connectors_statistics` in `test_lmcache.py`.

**Cost.** None.
