# B1209: a patched engine saved under a plain one's keys (transformers, SGLang)

**Found by** an independent test of the engine adapters (model-run).

**How it showed.** A patch on `DynamicLayer.update`, or a line from SGLang's source patcher, gave a plain process wrong tokens.

**Cause.** In transformers, the keys covered only the files that define the model's modules. In all engines, a function was known by its name and globals, and the patcher swaps only its code.

**Fix.** Each look at a transformers model also covers the cache's classes, the shared files for masks, attention, RoPE and experts, and the library's source. A cache with a patch of its own is not saved. Each engine's functions are compared with what their files compile to. SGLang's `DUMPER_` variables are in the keys.
Searching all of transformers, as for a server, would make the keys depend on what a program has imported, and would miss a later patch.

**Test.** `test_transformers_patches.py`, which also fails if a pass gives a tensor to a function that is in no key, and `test_a_function_whose_code_was_edited_in_memory_needs_a_name`.

**Cost.** transformers and SGLang have new keys. On a busy machine, a look at a small Llama took 27 ms of CPU, against 17 ms before.
