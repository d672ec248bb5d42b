# A path that drops only large packets

**Chosen:** a client sends a 9 KB ping to a node whose transfers have waited 0.2 s, and trusts a node that was in doubt only once it
has answered one.

## The problem

With a wrong MTU on the way to one node, saves fell to 4% and `status` listed nothing. Every sign that the client went by was a short
message. A write's chunks stuck on their own lane while `Alive` kept coming on lane 0. A read did stop lane 0, but the next handshake
passed, which cleared the node again.

## Options

| Option | Verdict |
|---|---|
| Give up a transfer that has not ended in some time | No. A transfer may rightly wait seconds for a slow drive or its turn |
| Ask the kernel what is unacknowledged | No. A proxy acknowledges what it then loses, and the simulator has no kernel |
| Pad the handshake | Only finds the fault on a new session, and costs every dial |
| Pad every `Alive` | Tests one direction, and with 4,000 waiting clients takes 740 MB/s |
| **A padded ping, on demand** | Nothing on a node that keeps up, and at most 9 KB a second each way for a client that waits |

A ping can itself wait behind chunks on a slow link, in either direction. So only ticks count in which the node said that it is alive,
sent no chunk, and heard no bytes from this client. That last is the one bit that `Alive` gained.

The test drops large writes in a relay. In one run with the kernel dropping packets over 3,000 bytes, both ways, to one node of three for
the last 10 s of 14, all 1,585 saves were stored, the slowest load took 1.1 s, and `status` named the disk.

## What is left

- The first call that meets the fault loses 1.1 s, and each later load with no other copy up to 0.2 s.
- The ping takes lane 0. A fault that strikes only another lane's flow, as one bad path of several can, still costs a call its deadline.
