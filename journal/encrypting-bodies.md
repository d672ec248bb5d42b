# TLS on every body, or bodies that the client encrypts once?

**Chosen:** a TLS handshake, and then AES-128-GCM on whole chunks under keys exported from it.

## The problem

A get with TLS made seven copies and two AES passes, and cost 1.6 times the CPU of one in the clear. The target was 1.15. Most of
the copies come from TLS's records of 16 KiB, which pass through the library's own buffers at both ends.

## Options

| Option | Verdict |
|---|---|
| Unbuffered rustls | Not built. Records stay at 16 KiB, so a chunk is still gathered from sixteen of them, each with a header between |
| A provider with vector AES | Taken: AWS-LC in place of ring |
| Records of a whole chunk, sealed from the verified buffer and opened in staging | Chosen. One pass of AES at each end, and no other copy |
| The client encrypts each chunk once, under a key for the object, and lanes carry it in the clear | Built as a trial at 47e29d1 (`TRIAL_ONCE`), with a fixed key |
| Zero-copy sends | Not built. The kernel copies them anyway for a receiver on the same machine, so no gain could be measured |

Medians of three runs on 32 idle Zen 3 cores, 8 clients, 8 MiB of bfloat16 an object, over veth:

| | Gets, GB/s | CPU s/GB | Over the clear | Puts, GB/s | CPU s/GB | Over the clear |
|---|---|---|---|---|---|---|
| 9595fdd with TLS | 10.0 | 2.68 | 1.51 | 8.3 | 2.73 | 1.39 |
| In the clear | 16.0 | 1.51 | | 11.9 | 1.72 | |
| Whole-chunk records | 13.3 | 1.88 | 1.25 | 10.3 | 2.23 | 1.30 |
| Encrypted once | 14.5 | 1.73 | 1.15 | 11.2 | 1.92 | 1.12 |

## Why the faster one lost

Encrypting once gains 9%, keeps plaintext off the disks, and would meet the target. But it changes what must be kept safe:

- Each tenant needs a secret that outlives its certificates, or a rotation would empty its cache. Rotation is how a leaked file is
  revoked, so either the leaked secret goes on opening every recorded body, or revoking costs the cache.
- A recording of the network could be opened by whoever later gets that secret. Session keys are gone with their session.
- The same object would cross the network as the same bytes each time, which shows an observer which prompts share a prefix.
- Requests would still need their own protection, so lanes would have two kinds of record.

The second and third are guarantees that TLS gave at 9595fdd. Behind a real link the link runs out before the CPU, so the 9% would
seldom be seen.
