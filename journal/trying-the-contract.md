# Trying the engines' contract

A tester (a model) who wrote none of [the contract](engines-contract.md) tried it on real engines and a real cluster, on the CPU. No answer was wrong. Three bugs could stop or hang vLLM, and are fixed.

## As a user

The model was SmolLM2-135M-Instruct, fetched from the hub by the program itself. After `from_pretrained` and the tokenizer, the only other thread was tqdm's monitor.

| Program | `model_id` | Tokens loaded, first and second time | Answer |
|---|---|---|---|
| The manual's example for transformers | None | 0, 256 | Not printed |
| `examples/transformers_prefix.py` | None | 0, 1,664 | The same both times |
| One thread, in bfloat16 | None, or one | 0, 128 | As without kvkeep |
| `generate` in a thread, read through `TextIteratorStreamer` | None, or one | 0, 128 | As without kvkeep |
| Two threads that generate at once | None | 0, 0, with the warning | As without kvkeep |
| The same | One | 0, 128 | As without kvkeep |
| Two stock vLLM 0.32.0 servers | None | 0 on the first, 384 on the second | As computed under a new salt |

A vLLM server without `max_request_keep` kept nothing for any caller. With 600, it kept 384 tokens for 60 and for 600 seconds, and none for 601, -1, 1e300, `true` or text.
The manual's commands for SGLang and LMCache were not run as written. Their suites start such servers with small random models.

## Bugs in the adapter

Each was made by raising an exception in one function.

| Where | Before | Now |
|---|---|---|
| LMCache's connector: the name of the model, within LMCache's constructor | vLLM did not start ([B2320](bugs/b2320-a-bug-within-lmcaches-constructor-stopped-vllm.md)) | No cache |
| The same connector: its inspector, tracker or stranded blocks | No test | No cache, and a sibling goes on caching |
| One of two schedulers' connectors with one tenant, in a `MultiConnector` | No request ever ran ([B2321](bugs/b2321-a-failed-connector-turned-off-its-siblings-workers.md)) | The other one caches |
| One of their workers' connectors | No cache for either | The same |
| A step's clocks, or a transfer's keys | The engine died ([B2322](bugs/b2322-a-bug-in-a-step-or-a-transfer-killed-vllm.md)) | No cache, or a miss |

At run time the guards are still placed function by function. A reading found none around the worker's bookkeeping of a step, or around most of the LMCache connector's steps, or around `PrefixCache.load` and `save`.
We know of no input that raises there. One guard around a whole step would not do, since the other side would wait for the loads and saves that the step had lost.

## The checks and tests that went

The checksums and counts of writes ran only where a program holds vLLM's engine, and without a name such a program now caches nothing. The second pass guarded only passes that are now not saved. So both meet the rule.

Two scenes without a name had lost their tests, and have them again: another thread that changes the model while `generate` decodes, and one that edits it while `save` computes the generated tokens.

One check is weaker. A 32-bit model that can't run in 64 bits used to have two prefixes compared bit by bit, and now has only the trial's tolerance of 0.01%. We left that, since a check in 32 bits is what the rule asks for.

## A new machine

`scripts/test-engines --install` made all seven environments in an empty folder. They had the same packages as those that the suites ran in, but for uvicorn, which is not pinned and had gone from 0.59.1 to 1.0.0.
