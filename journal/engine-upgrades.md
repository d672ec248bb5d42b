# Engines' releases, and the cache through an upgrade

## Inheriting a key space

Every release of an engine, even a patch, has a key space of its own, so each upgrade began with an empty cache.

| Option | Verdict |
|---|---|
| An option under which the keys hold only the weights, the model's configuration, the data type and the layout | The study's proposal. Not built. It gives up the rule that an unknown setting keeps servers apart, for every later change and not only the upgrade. And the old servers must have had it set from the start |
| Keep only the settings that differ from their release's defaults | Not built. Many are derived after the start, and differ between releases anyway |
| **`qualify` prints a pair of key spaces, and a server whose own is the first uses the second** | Chosen |

The pair holds for exactly the two commands that were compared. New weights, another flag or a patched package give a key space that no pair names, and so only a miss. The old servers need no option, and pairs chain from one upgrade to the next.
Both releases run during a rolling upgrade, so `qualify` has each load the other's state. It starts four servers in turn, since it must learn the new one's key space before it can set the pair.

It compares only plain text. So a request with an adapter, media or embeddings keeps the server's own key space in its names, and starts cold.

An object's key held a digest of its worker's layout as well as the key space, and that digest names vLLM's classes. The key space already covered every worker's layout, so the key now holds only the worker's place.

The limit is that of any trial: three prompts of 2,048 tokens can't show a difference that appears only in a longer one. vLLM 0.32 to 0.36 passed, and so did SGLang 1.0.1 to 1.0.2. Each pair shares its CPU kernels, so a real change of layout was not met. A planted one fails the trial.

## The releases that Dynamo and llm-d pin

vLLM 0.31 needed no change, and six more settings were reviewed as harmless (model-reviewed).

SGLang 0.5.21 and 0.5.23 lack a dozen of the places that the adapter uses. They are bridged in one module. Where a safeguard is missing, less is cached:

| Missing | Result |
|---|---|
| The ranks' agreement on a failed save | `keep` is refused |
| A backend's own KV events | None are published |
| A rank's share under context parallelism, in 0.5.21 | It is refused under both |
| More than 30 bits of an image in a page's hash, in 0.5.21 | Requests with media reuse no state |
| A way to tell a streaming session's first turn, in 0.5.21 | No turn of such a session loads |

Neither release gives our windowed test models a pool of their own, so that pool needs `experimental`. The test of routed experts passes under 0.5.23. Under 0.5.21 it crashes in SGLang's allocator, whose kernel Triton interprets on a CPU, and we did not try that without kvkeep.

SGLang 0.5.21 ends its scheduler if the flush after a weight update fails, with or without kvkeep.
