# Telling routers what the cluster holds

## The problem

Routers heard only of the local cache. One that plans by the prefill that is left took a prompt in the cluster for a cold one.

## Events

We sent Dynamo 1.6.1's own indexer one event of each kind:

| Medium and locality | What it did |
|---|---|
| `STORAGE`, `REMOTE`, which is what vLLM's names suggest for a cluster | Dropped it |
| `STORAGE`, `DISK` or `EXTERNAL`, with no locality | Counted it as that worker's disk |

So the cluster's blocks are `STORAGE` with no locality. A router then credits only the server that announced them, though any could load them, and that is why `announce_saves` is off by default.
A local cache on a drive has the same medium, and its removals would cancel the cluster's blocks. With the option on, it is not announced apart.

The local cache's blocks are looked for again, 4,096 a second. Against the masters, 6,000 servers would make that 25 million lookups a second, where the fleet's gets are 300,000.
So a saved block is checked once, and is withdrawn after ten minutes without a use, or beyond 65,536. An evicted block can be announced for that long, which costs a router a poor choice and no wrong answer.

The events are vLLM's own description of the blocks, with the same hashes and salts as those for its GPU, so they tell a subscriber nothing that it has not heard.
That indexer matched a block whose `extra_keys` held a plain salt against a query with none. That holds for vLLM's own events too.

## Asking

| Option | Verdict |
|---|---|
| A service of its own | Not built. It would need each server's key space, which follows the weights and adapters in that server's memory |
| vLLM's endpoint plug-ins | Not built. They load only if `VLLM_PLUGINS` lists them, which also shuts out all others, and every server without it would log a warning |
| A middleware that answers | No. It would run before vLLM's check of the API key |
| **A middleware that only adds a route under `/v1`** | Chosen |

A new server at first answered 0 until it had served a request, since vLLM's own calls at the start made the weights suspect. An answer loads nothing, so it now uses the last key space unless a call may have changed the weights.

The engine answers with the names that a request would get, so another tenant, salt or adapter sees 0. No router that we could install calls such a route: Dynamo's can consult only Mooncake. SGLang has no such route yet.
