# B1805: hundreds of frozen readers starve a healthy one of their tenant

**Found by** an independent test of B1317's fix (model-run).

**How it showed.** While 480 readers with one read of 16 MiB each were frozen for 8 s, another got 3 hits of 40. It is the same without that fix.

**Cause.** A frozen reader looked like a full link. Each kept its turn for over a tenth of a second, and then made the scheduler give out fewer turns, down to three. So the line hardly moved.

**Fix.** A node asks each client whose transfers all wait whether it is there, at every other tick. One that has not answered by the next question gets no turn, and counts toward
nobody's wait, until it does. The client's own process answers, so a proxy changes nothing. A mistake holds back only that client, and never lets more transfers run.
A reader that has lost its turn with its window full no longer counts toward others' waits either.

**Tests.** `hundreds_of_silent_peers_cost_another_of_their_tenant_no_load_and_are_served_once_they_speak`, and `a_waiting_client_that_stops_answering_is_passed_over_until_it_answers` on real sockets.
On a busy machine the old script gave 61 hits of 63 with the first rule alone, and 61 of 61 and 60 of 60 with both.

**Cost, and what is left.** Ten short messages a second from each client that only waits, whose CPU was not measured. Clients of 0.5.0 are not asked. For up to 200 ms, frozen readers still count as a queue,
so a burst of them can have a call with a short timeout refused. The rule covers writers too, which was not tried.

## A first fix, which was undone

**Why.** An independent test of it (model-run) put an overloaded node behind a TCP proxy, which acknowledges for its readers. Every reader then looked paused,
all transfers ran at once, and none was on time, against 98% before (B1965). The code is in the commit "Give away the turn of a reader that has stopped reading".

**What it did.** At each tick the node asks TCP about the sessions that have sent nothing since the last. If the peer's host has acknowledged all that it was sent or has room for, the reader itself has paused.
Three waiting transfers then start in its place, with a short read-ahead, and its time teaches the queue nothing.

**Its tests.** `hundreds_of_frozen_readers_cost_another_of_their_tenant_no_load` and `a_peer_that_reads_nothing_is_seen_to_be_full_until_it_speaks`.

**Its cost.** Two system calls a tick for each lane that stands still. A client that gets no CPU for a tick lets up to three more transfers run.
The frozen readers' sockets must still be filled, and while that is more than the node can move it refuses calls, as in any overload.
In two runs of the tester's script, the healthy reader got 66 hits of 66, and 60 of 62.

| Tried | Outcome |
|---|---|
| Double the turns when a paused reader overstays | No gain. One reader that was still filling its socket shrank them again |
| Start three others at that moment | It worked with 1 MB socket buffers and not with 6 MB, where a reader lost its turn before it was seen to have paused |
| Count a few unacknowledged segments as delivered | Dropped by reading. On a congested link that would let more in, and so feed itself |
