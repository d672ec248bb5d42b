# How blocks get to and from a GPU

The design was chosen with no GPU at hand, on a model of CUDA's streams and the host's side of the numbers. It was then
[checked on an H200](#on-a-gpu).

## The problem

The client fills host memory, and an engine's blocks lie scattered over a GPU's pool: 256 pieces of 64 KiB for 128 tokens of
an 8B model. A load must land before it is reported, must follow the last use of its blocks, and must not hold up the
engine's stream. A save must follow the step that fills its blocks.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| Pin a buffer for the whole prefix, and copy when it is full | 4 GB for each load of 32,000 tokens, and no overlap |
| Copy each piece from pinned memory to its place | 64,000 copies for that load, each a call from Python |
| One ring of buffers, with an event for each and a thread to retire them | Fewer threads, but a buffer's reuse and a load's report would each need a rule |
| **Lanes:** a thread takes 32 MiB over the network, copies it whole, scatters it with one kernel, and waits for its stream | Chosen. That one wait covers reuse, the report, deadlines and errors. Other lanes give the overlap |

## How many lanes

At 7d603c2, with the lanes' GPU copies replaced by nothing and no bytes compared: 250 objects of 16 MiB, 4 nodes on tmpfs,
and everything on 16 of a shared machine's 32 AMD EPYC cores. GB/s, the median and range of three. Raw TCP on those cores
gave 4.9 on one stream and 33.5 on 16.

| Lanes | Batch, MiB | Loads | Saves |
|---|---|---|---|
| 1 | 32 | 6.0 (5.8 to 6.2) | 3.4 (3.3 to 3.7) |
| 2 | 32 | 11.2 (6.1 to 11.3) | **6.7** (4.3 to 6.7) |
| 4 | 32 | 16.5 (15.6 to 17.0) | 11.2 (11.2 to 11.6) |
| 8 | 32 | **17.1** (16.8 to 18.1) | 14.8 (14.6 to 14.9) |
| 16 | 32 | 18.2 (18.0 to 19.0) | |
| 8 | 16 | 13.8 (13.8 to 14.1) | |
| 8 | 64 | 18.7 (18.2 to 19.3) | |

Loads keep eight lanes of 32 MiB. Twice the memory, which comes out of the GPU's too, buys under a tenth. Saves keep two:
6.7 GB/s is 51,000 tokens a second of an 8B model, and no step waits for a save.

So loads reach half of raw TCP before any GPU is involved, against a target of 80%. Lanes are not the cause: plain gets
into host memory reached 37% and 59% in two runs on those cores. Over loopback both ends share the cores, and raw TCP costs
0.34 to 0.39 CPU seconds a GB where a get costs 0.53 to 0.60, as it also reads the file, is verified at both ends, and is
copied once verified. That ratio bounds the share at 57 to 74%. [Many machines](many-machines.md) has runs where the network is the limit.

## On a GPU

At 676cbfd, on one H200 with 16 Xeon cores, all 30 CUDA tests passed at their first run, with no change to the code.
With a model of Llama 3.1 8B's shape in transformers, 32,000 tokens loaded at 22 to 25 GB/s, and the first token came in 0.24 s
against 1.34 recomputed.

Loads reach about a third of raw TCP there, and the GPU is the smaller part of that gap. Plain gets into host memory reached
39 to 45% of raw TCP in the same three runs, which is the ratio of their CPU costs: 0.19 to 0.21 s a GB for raw TCP, and 0.47 to
0.53 for a get. A load of 32,000 tokens reached 77 to 90% of those gets. The target is also past PCIe's limit or close to it on that
host: 80% of raw TCP is 53 to 60 GB/s, and a copy from pinned memory ran at 55.

Other numbers of lanes and sizes of batch were not tried on the GPU, nor were the five mutations below.

## Where to decompress

The figures above are from before compression, and no GPU has run a later version.

| Option | Verdict |
|---|---|
| Receive into pinned memory, and verify there | Not built. Compressed bytes need a second pass anyway, and a failed load would leave unverified bytes in the buffer |
| **Verify in a core's cache, and decode into pinned memory** | Chosen. Decoding takes the place of the copy. At 4.5 to 7.5 GB/s a core, 45 GB/s needs 6 to 10 cores for it alone |
| Leave each 8 KiB block's body at the start of its place, and decode in place on the GPU | Prototyped, and left out. A Triton kernel of 90 lines, with a prefix sum for each level, gave the right bytes for all five types in Triton's interpreter. That shows neither a race among its threads nor its speed, and a race would be a wrong answer |

The host's side bounds both. These are the real lanes with the copy to the GPU replaced by nothing, and no bytes compared: 250
objects of 16 MiB of bfloat16, four nodes on tmpfs, and everything on 10 Zen 5 cores. GB/s, the range of three runs.

| Decoding | Lanes | From the local cache | From nodes |
|---|---|---|---|
| **On the CPU** | **8** | 33 to 34 | 18 to 19 |
| On the CPU | 16 | 35 to 38 | 21 |
| Left to the GPU | 8 | 46 to 55 | 19 to 22 |
| Left to the GPU | 16 | 50 to 51 | 25 to 26 |

So on that many cores 45 GB/s from the local cache needs the GPU's decoder, and nodes that share them can't give 35.

## Fewer requests, and less of the GPU

No GPU could be had for these changes. They ran on the model of CUDA's streams, and their speed on a GPU is not known.

**Requests.** Each 32 MiB was a call of its own, so 32,000 tokens of an 8B model cost the masters 125 lookups, and as many reserves
and commits. A load is now one `locate_prefix`, whose blocks the lanes read in parts.

| Option for loads | Verdict |
|---|---|
| `locate` and `read_into` for each object | With a local cache `read_into` asks the masters again, since its location may be old |
| One call that is handed buffers as they come free | Every state of a load would need a "no buffer yet" |
| **A located prefix that expires with its load's deadline** | Chosen. The lookup lies inside the load, so the local cache can be trusted |

A reserve names each object's compressed size, so its bytes must be in host memory first. Reserving raw sizes ahead would waste
the three tenths that compression saves. So the save lanes grew to 256 MiB of pinned memory: 16 reserves for that prompt. A
commit still leaves every 20 ms while a batch is being written.

**GPU memory.** vLLM 0.36 sizes its cache from measured memory, leaves as little as 1 GiB for its own peaks, and makes the connector
afterwards. We took 320 MiB of that. A lane uses its GPU buffer for about 0.6 ms of each batch, so lanes now share three of
16 MiB. A shared stream must not wait for the engine, or an old load would queue behind a new one's step. So lanes wait on the host,
and give up the overlap of their first copy with that step. A kernel that reads pinned memory itself would need no buffer. It
was not built, as a kernel that no GPU has run can't be trusted with answers.

**Layers with their own storage** took a kernel each, from Python: 32 to 80 for each batch, with the GIL held. `Joined` views all
addresses between them as one tensor of overlapping rows, so the same `index_copy_` does it in one. With 80 layers of pages too small to
cost anything, on a busy machine's CPU, the calls for one buffer took 735 µs of CPU time before and 28 after. Copying 16 MiB over PCIe takes 300.

Six later requests for a GPU got none either, so neither target has been measured. A dry run on the CPU showed that `bench_gpu.py` could not even be imported
any more. CI now runs its parts, and its pool gives each layer its own storage, so that it goes through `Joined`.

To go on: run `scripts/test-gpu` on a GPU. If scattering lags beside a busy
engine, try three or four GPU buffers for loads.

## What was wrong

- **Loads waited for the step beside them.** They began in `start_load_kv`, on the guess that it precedes the forward pass.
  For asynchronous loads vLLM calls it afterwards, so the lanes would have filled and then sat out a whole prefill. They now
  begin in `bind_connector_metadata`, which follows vLLM's zeroing of new blocks and precedes the pass. Found by reading vLLM.
- **A short load queued behind all of a long one,** since a call put every batch in the queue at once. A call now has one
  batch waiting at most.
- **Lanes went on writing after Ctrl-C** had ended the call.
- **A tensor whose pages were not a multiple of 8 bytes** put the others out of line in staging, and every transfer failed.
- **The first tests could not have seen a missing wait,** since their stubs ran every copy at once. In
  `tests/engines/modelled_cuda.py` a stream is a thread. Five mutations each fail on it: no wait for the engine before a load,
  none before a save, no wait for the lane's stream, none after an error, and a wait for the whole GPU.
- **The rewritten tests had dropped four checks** of the first ones: batches of the real size, large tensors of several types in
  one page, a load into other strides than were saved from, and that a page past a hole is whole or untouched. They are back.
