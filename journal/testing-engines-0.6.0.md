# An independent test of the engines in 0.6.0

A model that wrote none of these features ran this, from the manual and with its own scripts and prompts (model-run).

## Method

The model was SmolLM2-135M-Instruct in 32 bits, on CPUs. A server of one rank and one of three shared a cache of two groups, each with three masters and two nodes.
Prompts were about 400 tokens of English, with a password at the start that the end asks for. The copies between a GPU and the host were the repository's stand-ins.

The judge was plain transformers with no kvkeep, forced along the tokens that a server gave, so it could check random samples too. An answer passed if every log-probability was within 0.002,
every greedy token was the judge's, and the server had loaded the expected tokens. Answers with no cache were within 0.00001.
To plant wrong state, the saving server zeroed a thirtieth of each save's last object on its way to the cluster.

## Results

These are the largest differences from the judge. Most scenes ran once, in one direction.

| Scene | vLLM 0.32's tier | vLLM 0.32, direct |
|---|---|---|
| One rank to three and back, a next turn, and a prompt that differs in one token | 0.00002 | 0.00002 |
| Planted state, in each direction | Caught: 0.16 and 0.35 | Caught: 0.08 and 0.13 |
| Another salt, or none | Missed, and the same salt hit | The same |
| `max_offload_tokens` of 0 and 300, `lmcache.skip_save`, and the limits on loads | Held | Held |
| Another LoRA adapter of the same name, the base model, and an adapter replaced in place | Right, and the same adapter hit under another name | Not run |
| Other weights, with the host cache kept | Missed. Each set of weights then hit its own state | Not run |
| Eight samples of one prompt, and four branches | 0.00003, and the prompt was loaded once | 0.00002, and once |
| Seven prompts in too small a KV cache | 0.00002, with one preemption | 0.00002, with two |
| 18 aborted requests, and what they left in the cluster | 0.00001 | Not run |
| A node is killed | 0.00004, but no load from it had begun | 0.00001. It had sent 2.4 MB, and nine objects failed |
| The router's question | 384 tokens, and 0 for another salt or adapter | 384, and 0 for another salt |

**The tokens alone would not have shown the planted state.** All four planted answers had the right ones.

**SGLang 1.0.2 did not share at all** between these servers, which had LoRA on ([B2670](bugs/b2670-sglang-with-lora-shared-only-at-equal-parallelism.md)). Its answers were right.
After the fix both had one key space. Three ranks' state hit on one rank, within 0.00001. Planted state was loaded in each direction, and caught at 0.02.
The base model and another adapter of the same name missed an adapter's state. Time ran out before that scene's control, and before SGLang's scenes of salts, weights, samples, aborts, preemption and a killed node.
The sound hit from one rank to three was not seen either: a time limit of the test's own had ended the nodes, so nothing of that prompt was saved.

The C example built as C and as C++, against a debug library, and loaded 8 of 8 blocks. Python read the same bytes, and another tenant missed.
Three bad addresses each gave a clear error. With the cluster down it loaded nothing, and ended after 10 s.

## Is 0.17 only rounding?

In bfloat16 [a hit across parallelism](sharing-by-head.md) was 0.17 from a cold run, where the engine's own cache is 0.10. With the same model and ranks in 32 bits, such a hit is within 0.00002, and a cold run within 0.00001.
Wrong state does not shrink with the precision: the planted fault stays at 0.08 or more in vLLM. So the 0.17 is rounding, unless a fault lies only in the layout of 16-bit kernels, which this did not run.
It also means that a check in bfloat16 could miss a fault as large as the planted one.

## A second pass

Another model, which wrote none of these features either, used the same cluster and judge, with one server of one rank at a time. Each scene ran once, and every answer was within 0.00002 of the judge's.

| Scene | vLLM 0.32's tier | vLLM 0.32, direct |
|---|---|---|
| A node is killed once it has sent 8 MB of a load | 128 of 640 tokens were loaded, and the rest recomputed. The host cache that this left was sound | See above |
| `renew_ttl`, with a `kvkeep.ttl` of 25 s and a load every 9 s | Still hit after 37 s, and expired once it was left alone | The same |
| A conversation that grows in the engine's own cache, and so loads nothing | Its head outlived the 25 s, and all 640 tokens then loaded | The same |
| A prompt that only the router asks about | Expired | The same |
| `purge --key-space` of the earlier weights | They missed, and the present weights hit | The same |
| The same of the weights in use | The router said 0. The next request saved the prompt again from the engine's own cache | The same |
| The same in the middle of a load | Four objects failed, and were recomputed | Nine |
| The router's question, from another tenant with the same key space | 0, also with the first tenant's name as the salt. A `tenant` field is refused. That tenant's own copy outlived the first one's purge | Not run |

It found that `kvkeep.qualify` could not try the tier ([B2671](bugs/b2671-qualify-could-not-try-the-tier.md)). After the fix, a trial from 0.32 to 0.36 named the very key space that the real server had.
A time limit around that trial ended it at its last server, so it gave no verdict. With its pair as `inherit`, a tier of 0.36 loaded all 384 tokens that 0.32 had saved, and 0.32 then loaded the next turn that 0.36 had saved.

## What was not reached, and mistakes in the method

The machine's load average was 100 to 350. SGLang's `inherit`, `renew_ttl` and purges were not run.

- Freezing a node before the request, to kill it during the load, began no load from it. Slowing the nodes with `--bandwidth` worked.
- One count of loaded tokens, in the tier's scene of weights, was spoilt by a second script on the same server. Its answer was right.
- A cluster whose folders had been copied to another disk refused to start, as it should.
- `test_lmcache_hit_rate` failed once at a load average of 350, while it waited for the second key space. It passed twice at about 100. The cause is unknown, so it now prints the status that it saw.
