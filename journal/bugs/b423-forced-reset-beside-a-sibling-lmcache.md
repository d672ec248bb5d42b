# B423: a forced reset can fail if the LMCache connector is inside a `MultiConnector` (open)

**Found by** running both of kvkeep's connectors in one server, after [B416](b416-lmcache-connector-in-a-multiconnector.md).

**How it showed.** Under load, 1 forced reset of 40 gave HTTP 500, and none of 40 with that connector alone. No answer was wrong.

**Cause.** LMCache keeps an ended request's blocks until a later step reports its stores. Alone, the connector frees them for a reset. Beside another it can't tell whether that one needs them too, and leaves them.

**Fix.** None has been tried. The connector would have to know for which of the connectors vLLM keeps each request.

**Test.** `tests/known_bugs/engines/forced_reset_beside_a_sibling.py`, an expected failure.
