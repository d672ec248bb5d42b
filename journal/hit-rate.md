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
