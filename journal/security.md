# Securing connections

## The problem

Off loopback, every channel has to be authenticated and encrypted, with set-up that one command can do, and rotation that
no one notices. Bodies move at gigabytes a second, so the cost per byte matters too.

## Certificates name roles

Naming hosts would need a new certificate for every machine, and a worker that lends a disk listens on whatever address
it has. What a peer must know is the other's role, and for a lender its tenant. So a certificate's one name is the role,
and the handshake checks the claim against it. The price is that all nodes share a credential, and revoking one means
rotating the authority.

Checksums are not secret. A reader that accepted any certified peer at a node's address could be given forged bytes that
pass, so a dial says whose objects it is for, and accepts only a node or that tenant's lender.

## The TLS provider

Both were built and run with `stream_speed`: one loopback connection, five rounds each, 32 shared cores at a load of 19.

| Provider | GB/s, median (range) | Opening a connection | Program size |
|---|---|---|---|
| aws-lc (`4cc5438`) | 1.74 (1.46 to 2.30) | 3.1 ms | 5.4 MB |
| ring, default curves | 1.57 (1.34 to 2.20) | 7.6 ms | 3.2 MB |
| ring, P-256 and X25519 (a later run, load 53) | 1.54 (1.00 to 1.87) | 2.2 ms | |

The difference in throughput is inside the noise, and switching to aws-lc took 150 s of CPU to build, so ring stays. It
has no post-quantum key exchange, and rustls marks it deprecated for that. The change is four lines if that comes to matter.

We first put the slow handshake down to the loaded machine. A profile showed ring's portable P-384 code: both rcgen and
rustls chose that curve by default. Both are now pinned.

We also expected rustls's extra copies to be the main cost per byte. In a profile of `bench io --tls` the cipher took 18% of
the samples, and all copying in user space 8%. A record layer of our own could save only part of the smaller share, at the
risk of a mistake in cryptography, and was not built. The socket is read 128 KiB at a time, since rustls asks for 4 KiB.
Gets still run at about 0.6 of their plaintext speed. Only `--plaintext-bodies` wins that back, and it wins all of it.

## Rotation

1. **Check certificates only in the handshake.** A revoked worker's link would live for ever.
2. **Close every connection that a retired authority vouched for.** This closed the honest links too. Under a light load,
   each of nine rotations failed one to five puts.
3. **Prove the new certificate on the open link,** by signing a secret exported from the TLS session. The same test now
   sees no failed call and no election. Data connections are simply replaced, since clients retry on a new one.

## One port

HTTP could have had a port of its own. That is one more thing to configure and to secure, and the status page would not
know where the other masters' pages are. Sharing the port gives HTTP the same rule as everything else, and lets the page
ask every master by the address that it already has, which is how it outlives the one that served it. A browser has no
credential, so for a secured cluster `kvkeep watch` serves the page locally.

## What the Kubernetes guide got wrong

The tests' stand-ins were kinder than the real things, so each fault passed them. The stand-ins now have those habits.

| Fault | The stand-in | Chosen | Not chosen |
|---|---|---|---|
| The Prometheus Operator dropped both PodMonitors | `curl` reads every block of a PEM file, and the Operator parses only the first of `ca` | The certificate comes before the key. Readers take either order | A separate file of authorities: a second thing to copy at each rotation |
| A rotation cut pods off | Secrets arrived at once | `deploy/update-secrets` compares a fingerprint in each pod | A fixed wait proves nothing. Cross-signing spares only the first step, as the last is the revocation itself |
| All masters were replaced in 2 s | Only 1.34's controller ran, which honours `minReadySeconds` under `Parallel` | The readiness probe's initial delay, which every release and every drain obeys | `OrderedReady` never starts the second master, as the first is not ready alone |
| Raw devices were refused | The device's file was bind-mounted from a file system that allows them | The path is under `/dev` | |

No release before 1.34 was run. The chart no longer sets the field whose meaning differs, and the test checks that.
