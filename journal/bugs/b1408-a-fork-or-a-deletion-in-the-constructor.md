# B1408: a fork or a deleted folder during the constructor broke the client

**Found by** an independent test of the clients (model-run).

**How it showed.** A child that was forked while a lender opened its disk kept the port, so the lender could not start again. And if the local cache's folder was deleted as it opened, the constructor raised `ConfigError`.

**Cause.** The socket was marked for children to close only after the disks had opened. Any missing file passed for a wrong path.

**Fix.** The socket is marked as soon as it is bound. A missing file is no mistake if the folder can be made, so the cache opens at its next try.

**Test.** `tests/python/test_races.py`.

**Cost, and what is left.** It costs nothing. A fork in the few system calls between making the socket and marking it still keeps the port.
