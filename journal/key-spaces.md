# Seeing a split fleet

**The problem.** Servers share blocks only if they make the same keys. One variable or package that differs splits a model's cache,
and the only sign was a digest in each server's start-up line. The cluster's hit rate just came out lower.

**What was built.** A client names its model and key space to the primary every 5 s, with the blocks that it has looked up and found.
The primary keeps one entry for each connection, and groups them when it is asked for its status. Nothing is logged, so a new primary
knows the fleet within 5 s. At 6,000 workers that is 1,200 small messages a second, which was not measured.

| Question | Chosen | Not chosen |
|---|---|---|
| When does a worker speak? | On a timer | With its report of outcomes, which an idle worker never sends |
| Whose hit rate? | That of the lookups of the process that names the key space | That of loads. Under vLLM other processes load, and they would each count as a worker |
| Is a split a problem? | A note in `status`, and an alert after 30 minutes | One of the cluster's problems. Every rolling upgrade of the engines would turn the page's headline to `Degraded` |
| What bounds it? | The listing: 8 key spaces of a model and 32 of a tenant, split models first, with the true count | A bound on what is heard. The worst split, where no two servers agree, would then be the one that is miscounted |

A key space is listed once its tenant has stored something or has a quota. Servers that give one model different names are not seen as split.
