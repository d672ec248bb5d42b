# B258: leaving a slow standby made removes `UNAVAILABLE`

**Found by** an independent test of the fixes (model-run). It came with the fix of [B217](b217-slow-standby-keeps-its-clients.md), and was never released.

**How it showed.** A client was 0.14 s from every master, and its short puts were late. With no fault, 25 to 30 of 940 patient removes were `UNAVAILABLE`.

**Cause.** It changed its way at once, and so sent every open request again. A remove that is sent again and finds its object gone can't tell who removed it.

**Fix.** It first lets the commits and removes under way end, and holds back new ones.

**Test.** `leaving_a_slow_standby_sends_no_remove_twice`. It costs those that are held back one round trip.
