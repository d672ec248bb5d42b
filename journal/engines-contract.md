# The engines' contract

## The problem

Four open bugs gave wrong tokens: B76, B19, B24 and K9. Each release had added a check for one form of them, and a test had then found the next form. A study of 0.5.0 (model-written) saw that three of their
scripts set a `model_id` and then did what that name rules out. It also found that SGLang 1.0.2 died at its start, and that any caller of a vLLM server could ask for a keep of seven days.

## The rule

Without a `model_id`, kvkeep caches only stock code that runs alone. With one, the user vouches that all servers of that name compute the same state from a prefix.

| Bug | What the rule does | What went |
|---|---|---|
| B76 | Without a name, a transformers pass is not saved if another thread ran beside it, if it was traced, or if the weights are in shared memory | The second pass on copies, and the record of every dict that the walk of the facts had read |
| K9 | A server with unnamed code of the user's neither loads nor saves | The checksums of full blocks, and the counts of writes |
| B19 | Every model is checked in 64 bits. One that fails is not cached | The trial's comparison of bits, its gradient, and its pass that rounded once |
| B24 | It is the limit, and a named K9 is a case of it | Nothing. The comparison of code under one name stays, as it [catches seven cases](inspect-only-to-refuse.md) |

**Guessed wrongly: that the checksums guarded only named programs.** An unnamed program had secret keys, but still saved under them and loaded its own state. K9's script without its name passed under 0.5.0, but only because an idle engine draws a new secret.
With a long request beside it, and vLLM's own cache off, the program loaded 384 tokens of spoilt state. The checksums could go only after unknown code had come to mean no cache.
A first form turned the cache off under any secret, and a test showed that too wide: a stock server whose checkpoint was touched as it started can safely reuse its own state.

**Which threads count.** `from_pretrained` leaves tqdm's monitor behind, which wakes every 10 s, and kvkeep has threads of its own. Counting those would make the manual's example miss by chance, so they are left out.
A first form left out every name that begins with `kvkeep-`, which repeated [B1772](bugs/b1772-threads-that-are-named-like-ours.md): a `BackgroundSaver` runs the user's callbacks.
A tracer counts, since B76's script works just as well with no second thread. A signal handler or a finaliser that edits a model gives no sign, and falls under the limit.

We did not keep one retry in `save` for a pass that was not alone. It would help a program whose threads seldom run, but a threaded server would pay a prefill at every save and gain nothing.

**Cost.** The control of B76's script, whose second thread changes nothing, now misses until it has a name. With one it saves without the second prefill. A named program that edits a running model, or writes into the KV cache, is no longer caught at all.
Unnamed transformers workers start cold, since their old keys may hold B76's state. No other keys change.

## Checking an architecture

| Option | Verdict |
|---|---|
| A list of architectures, each checked once in CI in 32 bits | Not built. A small configuration says little of a real one, and the survey below could not even build 56 of 204. New architectures would have no cache |
| Compute every prompt in fixed steps | Not built. The study found that a hit then equals a miss, but not a run without kvkeep |
| Check the real model on the spot, in 32 bits | Not built. It would allow 0.01%, and more under TF32 |
| **The same in 64 bits** | Chosen. It allows one part in a billion, which is below the rounding of any type that a model runs in |

The earlier trial in 64 bits had three faults. It rounded each result back, so MPT failed by rounding and stock models were left out (B2065). The kernel for experts refused it. And keeping the results wide changed CTRL's table of positions.
A twin that shares the weights ends all three: its results stay wide, it runs the experts one by one, and its tables are its own. The pass stops before the output layer, and widens one weight at a time.

For SmolLM2-135M in bfloat16, the two lengths came out equal to the bit. The check took 1.9 to 2.2 s of CPU, within a whole trial of 3.0 to 3.3 s (three runs on one thread of a loaded machine).

A model that can't run in 64 bits is cached if its ordinary trial ran in 32 bits, or if it has a name.

`tests/engines/survey_architectures.py` tried the 204 causal architectures of transformers 5.27.1, small and in bfloat16. It built 148. Of those, 81 are cached, and each also passed at 300 tokens against 1,100, which the trial does not reach.
57 are refused and 9 are not cached, all by the older rules. One, XGLM, can't run in 64 bits and now needs a name in 16. So no stock architecture was found to have B19, and the test's case is a layer from an installed package.

## Hidden NaNs

A NaN in a value spreads to earlier tokens of its step and to later users of its block, since a mask's zero does not cancel it. A quantised layer may then round it to a number ([B1988](bugs/b1988-int8-hides-a-nan.md)).
Only vLLM's direct connector looked for that, and only on a CPU.

| Option for a GPU | Verdict |
|---|---|
| Marks that stay on the GPU, and are read by the saving thread | Not built. Each rank has its own ([B2170](bugs/b2170-one-rank-saved-on-top-of-anothers-nan.md)), so saves would wait a step for all ranks' reports. No machine with vLLM on a GPU was at hand to test that |
| Cache unless a NaN has a source: float16, or callers' embeddings | It keeps most FP8 servers cached. But audio, a LoRA adapter and one bad row of weights are sources too, so the list would be open |
| **No cache unless `experimental` is set** | Chosen. It is a large cost, since many GPU servers are quantised. The marks on a GPU are the way to take it back |

SGLang had the same hole on any device (B2261), and gets the same rule. So had transformers (B2260), which needs no refusal: it sees the whole of a pass, and now saves none that leaves a NaN or an infinity anywhere.

**No GPU ran any of this.** We asked for an H200 four times over 40 minutes, and none could be started. So `scripts/test-gpu` has still not run since 0.1.0. It now includes the check in 64 bits and the rounded NaN.

**A test that depended on the processor.** With AMX, vLLM's int8 layers keep a NaN, and the test of B1988 failed under 0.5.0 too, since it cleared only the first layer. It now clears all, and leaves the marks as the only guard.
On the same processor, vLLM 0.36 died of an illegal instruction in its attention kernel when its first step was a short one after a hit. It had not asked Linux for AMX, which a larger product does in passing. The tests' processes now ask at their start.

## A hybrid with smaller blocks

vLLM sets its block size to that of its smallest group, and ends a prefill's steps at multiples of that. If the recurrent layers' blocks are larger, it takes a state within a block for that at its end, as in
[B2110](bugs/b2110-a-state-under-a-later-position.md). We read that in 0.32.0 and 0.36.0. Such a server now runs without the cache. Refusing only the states would not do, since vLLM's own cache is wrong there too, and so is all that is computed on it.
No CPU set-up has such blocks, so the test halves the size by hand.

## Releases

The adapter trusted every SGLang 1.0.x, and 1.0.2 had renamed an attribute. Each adapter now lists exact releases, and `scripts/test-engines SUITE-VERSION` installs any other to test it.
vLLM 0.33.0, 0.34.0 and 0.35.0 are listed on the suites `vllm_requests` and `vllm_settings` alone. The other releases of transformers between 5.17.0 and 5.27.1, but for 5.19.0, were never run and so have left the list.

An exception in an adapter's set-up now turns it into the stand-in that caches nothing. The hard part is that nobody may be left waiting. A failed SGLang rank still takes part in the ranks' comparison, and vLLM's scheduler and workers tell each other.
A bug in one of the wrappers around SGLang's scheduler, or in the record of a vLLM step, also ends only the caching. Refusals and bad options still stop the start, since an operator has to act on them.

SGLang 1.0.2 has 13 new settings that the patterns left out of the keys, and 7 new inputs (model-reviewed).

| Finding | Result |
|---|---|
| `hicache_mamba_dtype=int8` was in no key (B2262) | No cache. Keys of its own would keep other servers safe, but its hits would still be rounded, and could hide a NaN. The pattern `hicache_*` is now spelt out |
| `activation_monitors` was in the keys, but runs the user's code on hidden states | It needs a `model_id` |
| The other 12 settings | Addresses, sizes, scheduling, garbage collection and a folder of timings. They stay out |
| The 7 inputs | They choose tokens, order requests or ask for outputs |

## What a caller may ask for

`kvkeep.keep` now needs the server's `max_request_keep` (B2263). A longer one is declined and not shortened, since the reply gives no time. SGLang's callers can ask for nothing, LMCache ignores the field, and transformers has no remote callers.
A caller's `kvkeep.ttl` can only shorten the life of blocks that it is the first to save. That can cost other callers of the same prefix a miss, and was left.
