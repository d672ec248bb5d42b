# What a dial costs

**Chosen:** each certificate's chain is verified once, a dial takes two packets fewer, and further lanes are earned. There is no TLS resumption.

## The problem

With the primary killed and half of the nodes restarting, 73% of keys were on time over 15 s. Every client dials every restarted node, and a dial with its first get took 1.85 ms of CPU.

We expected public-key arithmetic to be most of that. In a profile of 3,000 dials, the P-256 routines among the top 32 symbols were about 7% of the samples at each end, and the key exchange 1 to 4%.
The kernel had 45 to 60%, led by clearing fresh pages and waking threads. The profile includes the start of threads, and of the clients.

## Changes

| Change | Why it is safe, and what it gains |
|---|---|
| A verified certificate is remembered | All nodes share one, as do a tenant's workers. It is remembered byte for byte, until its expiry or any change of the credential file. The peer still signs each handshake. Each end checks one signature and not two |
| TLS's first message leaves with the preamble, and the hello with its last | rustls holds the hello until it has verified the listener, so it is not early data. The dialler no longer waits for the listener's preamble before it begins |
| A further lane is dialled for each 16 MiB of large objects, or for a first write | A read of one 2 MiB block from a restarted node took 2 dials, or more if the node had been fast, and now takes 1. This is a count from a test, and was not timed |

The first two together, side by side with the old build on a machine at a load average of several hundred. 150 new clients each read from 20 nodes, and the client's figure includes its start.
They were not timed apart.

| CPU for a dial and its get, ms | Before | After |
|---|---|---|
| Node | 1.36, 1.45, 1.29 | 1.04, 1.02, 1.10 |
| Client | 1.51, 1.67, 1.35 | 1.24, 1.34, 1.40 |

An earlier pair, on nodes whose threads had yet to run, gave 1.41 against 1.33 at the node and 1.55 against 1.58 at the client. A restarted node begins in that state.
The share on time through a wave of restarts was not measured again, and a fifth less CPU will not by itself take it to 97%.

## A budget for first dials, taken out

At f477fc02 a client dials four nodes at a time, and further dials wait for up to 25 ms. [The rig](full-scale-rig.md) ran both builds side by side, three times, with 300 agents through a wave of 12 restarts.
With the budget 99.3, 98.6 and 99.0% were on time, and without it 99.6, 99.3 and 98.9%. Each first lane is dialled for a call that waits, so there is nothing to put behind it.

What a wave loses, it loses while the nodes are away. In a profile of one, no routine of public-key arithmetic had over 0.6% of the samples. So resumption was not built either.

## Resumption, not built

It would spare each end one signature and one check, and add a ticket. By the profile that is under a tenth of a dial. A design that would be safe:

- Only nodes issue tickets. The key is derived from the node's private key and its authorities, so it survives a restart, is the same on every node, and dies at a rotation with nothing stored.
- Whoever holds that key can forge a ticket that names any tenant's certificate. So lenders and masters must issue none, and it gives a stolen node credential a power that it lacks today.
- Both ends verify the stored certificate's chain, expiry and role again in `Trust::new`, since rustls skips its verifiers on resumption.
- The key exchange stays, and there is no early data.

One session to a node for each worker machine would do more: it divides the dials by eight.
