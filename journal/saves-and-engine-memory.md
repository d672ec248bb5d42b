# Saving only from memory that is still the request's

## The problem

A save reads an engine's memory in the background, and the engine can take that memory back. The bytes then read are whole,
pass every checksum, and are another request's, or zeroes. Three ways were found:

| Engine | Path | Why our guard missed it |
|---|---|---|
| vLLM in the caller's process | `sleep()` unmaps the KV cache | Saves were drained at the next step, and such an engine takes none before it sleeps |
| vLLM 0.32, V2 runner | A reset of the prefix cache, after which new blocks are zeroed | We let go of the blocks at once and drained in `handle_preemptions`, which that runner calls after zeroing |
| LMCache | A forced clear or delete, or an expired lock | We trusted its locks. Found by reading its source for the same kind |

Both vLLM faults came from one wrong guess: that some hook of the connector runs before anything writes to a freed block. The
test of a reset missed them as it ran in a server, which keeps stepping, and with a model whose blocks are never zeroed.

## Options

| Option | Verdict |
|---|---|
| A hook for each path: sleep, discard, reclaim, checkpoint | 0.32 has none of them, and each release adds a path |
| Copy the blocks inside the step | Needs no hook, but each step waits for the copy, and a backlog needs as much host memory |
| Checksum the blocks in the step and again after the read | Reads everything twice, and can't stop a read of unmapped memory |
| Cancel saves where we now wait | A reset or sleep is never held up. But "ask, reset, ask again" is how people test a cache, and it would miss |
| **Stand at the engine's one gate** | Chosen |

In vLLM a step leaves referenced blocks alone, and all else is a call from the engine to its workers. So references are dropped only
after the workers have said that they are done, and any call but a few known ones first waits for the transfers. The wait is at most
the transfers' `timeout`. A reset that other blocks would make fail anyway neither waits nor drops anything.

In LMCache every way of freeing a chunk invalidates it first, and there its transfers are cancelled. Loads are cancelled too, since
one would write into the next owner's chunk, which is then saved.

LMCache's copies out of vLLM's cache trust the same late hook, so our connector for it has the same barrier, which also runs before
a step that preempts and zeroes. Those copies are deferred only on a GPU, so the test sees only that a call waits for them.

SGLang 1.0.1 needed nothing. Our save runs inside its backup thread's call, and a flush, a detach and a shutdown each join that thread
before they free host pages, or fail. transformers' `save` blocks, and keeps references to its tensors.

## What is left

A program that holds vLLM's worker can call `sleep` or `discard` without the engine, so both are wrapped on the worker too. Waiting for
the saves is only half of that: vLLM's prefix cache goes on serving the emptied blocks, and what is computed on them would be saved.
So the worker drops its saves until it has told the scheduler, which then distrusts the prefix cache until it is reset. Our LMCache
connector has only the wait. A program that unmaps memory through the allocator itself is not seen.

`tests/engines/test_vllm_memory.py` holds saves back until the engine waits for them, so no timing decides it. A CPU worker
ignores `sleep`, and the test zeroes the cache in its place.
