# Counting the hit rate

Prompts of 4 cached and 36 new blocks showed 80%: a prefix counted only the block that ended it. Through `match_prefix`
they showed 100%, since a probe counted nothing and the load asked only for what was found. In vLLM the match and the load
are in different processes, so neither knows of the other.

| Option | Verdict |
|---|---|
| The match counts everything, and the adapters flag their loads | Right for our adapters, and wrong for any program that follows the docs |
| The primary remembers recent matches | Shared state on the lookup path, and a guess at how long to remember |
| Clients report what they loaded | Exact, but a message for each call, or totals that lag |
| **A match counts misses, a load counts hits** | No state, and it sums to the definition in any number of processes |

The one gap is a match followed by a load of the whole prompt, which would count the misses twice. The client closes it for
its own calls by remembering its last 64 short matches. None of the other options was built.

## The engines' lookups

The adapters later moved from `match_prefix` to `origins`, which counted nothing, and so the cluster [showed 100% again](bugs/b513-engines-hit-rate-always-full.md).
Counting every `origins` would be wrong too. An adapter also asks about markers, windows and states that were never meant to exist, and matches a prompt
again after a peer's save, for a prefetch or before its own save. And under MLA eight ranks each count a hit for an object whose miss is counted once, which would show a true 50% as 89%.

| Option | Verdict |
|---|---|
| Prefix lookups count, and others don't | Not built. It counts the repeated matches, and misses LMCache, whose lookups are no prefixes |
| A flag on the call | Not built. It leaves MLA wrong |
| **The call says how many readers a key has** | Chosen. 0 keeps a lookup out, also from the masters' causes of misses, and 8 weighs MLA's misses as its hits |

With real servers, `status` now has exactly the expected counts: 2 hits and 17 misses under vLLM, and 24 and 163 under SGLang.
Still counted, though they are no prompt's: a server's read of its note at the start, and the background reads that measure a slow link.
A hybrid model's missing state counts on neither side if its full attention is there.
