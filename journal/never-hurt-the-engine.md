# What an adapter does when it can't help

## An unknown release

The adapters refused it by raising at import, which killed the engine on the day of its upgrade.

| Option | Verdict |
|---|---|
| Run anyway, and catch errors | An import can fail before any guard exists, and a missed change gives wrong tokens, not an error |
| One class with an "off" switch | It still has to import the engine's internals |
| Opt in by an environment variable | Simplest, but workers on other machines may not inherit it, and a real scheduler would wait for stand-in workers for ever |
| **A stand-in that uses only the public interface, and makes the real class if an option names the version** | Chosen |

kvkeep's LMCache connector could fall back on LMCache's own. That one gives wrong tokens with LoRA adapters, so it caches nothing.

## One rate for all loads

Behind a slow link, vLLM recomputed a prompt that was wholly in the local cache, since one rate stood for both. Now a lookup names
each block's origin, and a load's cost is the sum over its origins. A further origin is one more member of `Origin`.

- Asking `exists_locally` as well would double the lookups, and that call waits for the cache's writer. So `origins` replaces the match.
- A load from both origins has one duration. Charging it all to the node made one remote block in a hundred look like a slow link.
  The nearer origins' expected time is taken off first.
- A wrong first version called every block that the local cache delivered local. One that another worker was fetching comes at a
  node's pace, and would have made the local cache look slow again. It counts as from a node.

## Prefetch

It is a load whose buffers discard, so it shares a load's fetches with other workers. Two things that a load may ignore would
defeat it. The cache's writer skips objects when it is 64 MiB behind, so a prefetch claims no more than that ahead. And a prefix
larger than the room would evict its own head, so it stops where it no longer fits.

LMCache's prefetch found nothing because our connector replaces the salt, and a router knows only the caller's. Publishing the
digest to routers would have made each of them know kvkeep. The plug-in translates the salt in LMCache's server instead.

Not done: prefetched blocks are not announced in KV events until a request has used them, since vLLM makes block hashes only
for requests. vLLM has no HTTP field for `kv_hints`.

## Bugs at run time

The worker's bookkeeping had no guard. Guarding each method would leave requests parked for ever, so `GuardedWorker` keeps its own list of what the worker owes, and reports all of it as failed.

`tests/engines/survey_bugs.py` makes each function that a running connector calls raise, one to an engine. Of 346, 306 left every answer right, and none gave a wrong one. It found one endless loop, in which a load that could not be planned was asked for again.
The other 39 are the guards themselves, the methods that only pass vLLM's calls on, and the few that keep transfers and their blocks in step. They have no fallback that is simpler than they are, and the script lists them.

## Saying so

Only the log said that a server had no cache. The gauge `kvkeep_state` has a fixed list of reasons, so that an alert can name them. The key space is not a label, as each weight update would add a series, and the masters already list those.
A stand-in under an untested release sets it in the API server, with no help from the engine. A connector that failed at its start asks for one step, since vLLM carries statistics only in a step's output. So an idle server shows the end of an outage late.
