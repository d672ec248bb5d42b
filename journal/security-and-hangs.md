# The older rows on security and on hangs

The project's records listed nine weaknesses in security and fourteen outages. Each was asked two questions. Does it let one tenant read, change or stop what is
another's under default settings? Does it break a promise? The answers are by reading (model-written). An independent test of tenants (model-run) then found
no way to another tenant's bytes, and two ways to stop its work, which are fixed: [B1670](bugs/b1670-one-lender-stops-repairs.md) and [B1674](bugs/b1674-a-slow-worker-stops-all-puts.md).

## Security

| Row | Why it is neither |
|---|---|
| B35: a worker can forge its tenant's bytes, and have others dial any address | It stays within the tenant, whose workers share one credential. A node that dials such an address sends only that tenant's objects |
| K22: a false mark stops the cluster | It takes a node's credential, which no tenant has. A lender's mark stops only its own tenant |
| K23: removed bodies stay on disk | No call reads them, and only a purge promises to erase them |
| K24: encrypted state can be read with a guessable key | It takes the disk or a server, and the prompt itself |
| B791: salts in vLLM's KV events | Only the server's operator can turn those on and read them. [Its entry](bugs/b791-keys-in-vllms-log.md) has the part that was fixed |
| K26: with no quotas, one tenant evicts the others, or takes all the room for keeps | Any object that is not kept or pinned may be evicted. No keep that was granted ends, one that does not fit is `DECLINED` at once, and a quarter of each disk stays open to puts. A default quota would waste most of a cache that has one tenant |
| K27: a tenant changes how another's objects rank | It takes a client of its own making, and the other's keys. Ranks decide only the order of evictions, which is not promised, and shares count bytes and records |
| K28: loopback without credentials, `--plaintext-bodies` and `node.pem` | Without credentials there are no tenants to protect, and no other machine can connect. The flag is off by default, and no tenant has the file |
| B650: a tenant's pins in one shard | It costs one copy of that tenant's pins for each snapshot, which its bound on pins limits |

## Outages

B752, B762, K14 (B1308) and K20 are fixed. B165, B780, K15 and K18 have entries of their own.

| Row | Why it is neither |
|---|---|
| K25: two of three masters wait after a second fault | Going on could lose confirmed saves. The promise is for one fault at a time |
| K16: no put while one standby lags and the other is away | Those are two faults, and a put needs a majority |
| K17: no remove while most witnesses are down | A remove that they have not stored could be undone. It is `UNAVAILABLE`, which promises nothing |
| B44: a primary with no CPU for half a second is replaced | Nothing can tell it from a frozen one, and a failover loses nothing |

[K19](bugs/k19-a-cut-off-primary-outlasts-the-timeout.md) is fixed. K21 (very many connections that never back off) is still open, and no fix has been tried.
