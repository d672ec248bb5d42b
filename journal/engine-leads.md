# Leads in the engines' adapters

Independent tests of vLLM, SGLang, transformers and the manual (model-run) each ended with leads that they had no time for. This is what became of each.

## vLLM and LMCache

| Lead | Result |
|---|---|
| A server that shares nothing reports kept tokens | Fixed: B1523 |
| The LMCache connector takes xxhash and `external_launcher`, and a `kv_producer` loads | Fixed. It still takes context parallelism without `experimental`, which was not tried |
| The user's own executor or connector is no sign of their code | Both fixed. The second is B1730 |
| `/cohere/v2/chat` has no `cache_salt` | True by reading, and open. The salt is dropped before the engine sees the request, so vLLM's own cache ignores it too. The endpoint does pass `kv_transfer_params` on |
| Late keeps hold replies for minutes | Fixed: a keep whose turn comes after the timeout is declined |
| Later requests may save state that B1205 had spoilt | By reading, B1205's fix leaves none to build on |
| Context parallelism, DeepSeek V4, Mamba states with a draft, a hit within an image that attends both ways, audio | Not tried, beyond the suites in tests/engines |
| Asynchronous scheduling | Tried with a chunked prefill, reused blocks and turns that end around a block's edge, in `test_a_turn_that_begins_in_blocks_that_the_last_one_filled_as_it_ended`. Every hit was right |

## SGLang and transformers

| Lead | Result |
|---|---|
| A `sliding_window` that is set after the constructor | Tried. Nothing is loaded or saved, the answer is right, and the log says so |
| A trial that races with `set_adapter` | Narrowed: B1731 |
| `qualify` names the wrong release | Fixed: it compares the server's release with its own |
| A `lookup_timeout` over 60 s | Fixed: B1527 |
| Old weights' image embeddings after a failed flush or a switch of roles | Fixed by reading: they are cleared whenever the weights change |
| Adapters under the memory saver | Not tried. It takes a GPU |
| Page hashes in SGLang's log | Fixed: B1733 |
| `load` in a forked child | Tried. It misses, since B1630 did away with the note |
| `load` after the main thread has ended | Fixed: B1522 |
| A tail that comes as embeddings with no mask | Fixed: B1732 |
| With `keep`, SGLang does not offer a prompt again if its first save falls short | Fixed: B1697 |
| Nor does it if another server that was sending its head dies | True by reading, and open. It costs a miss |
| Tensor parallelism and MLA under faults, `bidir_prefix_len`, beam search, DP attention, GPUs | Not tried |

## The manual

| Lead | Result |
|---|---|
| A key space's hits count twice in vLLM and SGLang too | The fix of B1413 is in the client, which all adapters use |
| A `keep` that equals the `ttl`, in vLLM and SGLang | Fixed: B1214 |
| `PrefixCache.save` counts a `BUSY` block | Fixed: B1524 |
| One slow return with `--direct-connections=1`, a client that reaches only standbys, the dashboard, peers between machines, the Rust examples | Not tried here. None is in the adapters |
