# B423: a forced reset could fail if the LMCache connector was inside a `MultiConnector`

**Found by** running both of kvkeep's connectors in one server, after [B416](b416-lmcache-connector-in-a-multiconnector.md).

**How it showed.** Under load, 1 forced reset of 40 gave HTTP 500, and none of 40 with that connector alone. No answer was wrong.

**Cause.** LMCache keeps an ended request's blocks until a later step reports its stores. Alone, the connector frees them for a reset. Beside another it could not tell whether that one needed them too, and left them.
kvkeep's own connector had a fault of the same kind: it let go of its saves' blocks only if nothing else held any, so the outcome depended on which connector saw the reset first.

**Fix.** The LMCache connector listens to its siblings' answers when a request ends, and frees the requests that only it has asked for. kvkeep's own lets go whenever no request is running.
A reset still fails while a sibling such as NIXL wants a request's blocks, as it would without kvkeep.

**Test.** `tests/engines/test_lmcache_sibling.py`.

**Cost.** A reset that fails for another reason may first wait for the saves under way.
