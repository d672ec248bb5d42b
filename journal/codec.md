# Which codec?

**Chosen:** our own. Each group of 64 values has a base exponent, and distances from it take a fixed Rice code, stored level
by level. [Compression](../docs/compression.md) has the format and the current figures.

## The problem

Behind a finite link, kvkeep and Mooncake both delivered the link's rate, so only fewer bytes could win. The codec runs on
the workers' cores in place of a memory copy, so it had to be about as fast as one. A put must also know its stored length
before it reserves space, without holding an encoded copy of the value.

## A library, or our own

SmolLM2-360M's keys and values in bfloat16, in 256 KiB chunks, on one core of a busy Zen 5 machine. `libraries.rs` in the
codec's examples at b5a0ce0 gives the first three rows.

| | Ratio | Encode GB/s | Decode GB/s | Length known without encoding |
|---|---|---|---|---|
| zstd 1 | 1.258 | 1.1 | 1.4 | no |
| Exponents split off, zstd 1 | 1.432 | 0.5 | 2.0 | no |
| Exponents split off, zstd's Huffman coder | 1.458 | 2.0 | 3.7 | no |
| Ours, AVX2 | 1.466 | 4.4 | 4.0 | yes |
| **Ours, AVX-512** | 1.466 | 7.1 | 7.5 | yes |
| Ours, plain Rust | 1.466 | 0.8 | 1.4 | yes |

Compression was expected to cost something on an unlimited link, and it gains instead. TLS, the kernel's copies and the
checksums all handle 32% fewer bytes, which saves more than the codec takes. At db2ab8a on 32 Zen 3 cores, eight clients
with `bench io --deployed`, against a build whose plans never compress (medians of three):

| Bodies | Gets, GB/s | CPU s/GB | Puts, GB/s | CPU s/GB |
|---|---|---|---|---|
| bfloat16, without and with | 10.8, 16.6 | 2.38, 1.70 | 10.3, 12.7 | 2.50, 1.94 |
| Random, without and with | 10.1, 10.9 | 2.34, 2.31 | 10.3, 10.2 | 2.51, 2.50 |

So there is no setting, and no rule that turns it off on a fast link.

## The code for an exponent

Bits for each exponent, computed from histograms of SmolLM2-135M's state in 16-token blocks. A table here is the best order
for its bytes, and its own size is not counted.

| Adapts by | Entropy | Three levels of 2 bits | Rice |
|---|---|---|---|
| A table for each 256 KiB | 2.94 | 3.20 | 3.00 |
| A table for each 32 KiB | 2.90 | 3.17 | 2.98 |
| A table for each 2 KiB | 2.70 | 2.87 | 2.78 |
| **A base for each 64 values,** with its byte | 2.86 | | 2.91, or 2.88 with a better estimate |

Keys and values have different scales, and layouts interleave them as finely as every 64 values. With tables the ratio
depended on the layout: 2.78 bits for LMCache's, and 2.95 for vLLM's packed one, even at 2 KiB. A base for each 64 values
gives the same in every layout, beats Huffman with a table for each chunk, and needs no histogram or sort.

- **The base.** The mean of the exponents gave 2.756 bits and their maximum 2.854. The mean of the larger of each pair gave
  2.747, and a stray zero does not move it.
- **A base for each channel** would save 0.1 to 0.3 bits. But a 16-token block has only 16 values of a channel, so the bases
  would cost about as much, and the codec would have to find the layout's period.
- **Orders that favour large outliers** lost up to 0.005 of the ratio on real state, and won nothing on synthetic wide channels.
- **Levels by `pext` and `pdep`** were not built. NEON lacks them, and they are very slow on Zen 2, which is among the CPUs
  that have AVX2 but not AVX-512. Packing bytes needs only a shuffle, and makes escapes just the last level, with no branch.

## What each type gains

| Values | Ratio |
|---|---|
| bfloat16 | 1.47 |
| float16 | 1.15 |
| float32 | 1.19 |
| fp8 e4m3, e5m2 | 1.16, 1.35 |
| 8 KiB blocks of zeros | 2,700 |
| Random, compressed or encrypted bytes | 1 |

bfloat16 gave 1.466 to 1.476 on the keys and values of SmolLM2-135M and -360M, GPT-2, DistilGPT2, Pythia-160M and
Flan-T5-base. All but the last were measured in five layouts (vLLM's two, SGLang's, LMCache's and transformers'), which made no
difference in the third decimal. Only SmolLM2-135M and GPT-2 were used for tuning, and on other text than the rest. The
other types are from the two SmolLM2 models, with fp8 cast from bfloat16 at a scale of 1.

No larger model was measured. Channels of very different scales cost some of the gain: normal values whose channels'
scales have a spread (one standard deviation) of 2x give 1.435, and of 4x give 1.358.

## Memory, not arithmetic

The first version encoded at 6.7 GB/s, and a profile put 57% of that time on its two loads. It read a block in one burst, and
left memory idle while it coded the levels. Prefetching one line of the next block at each step gave 10.8.

Decoding into a scratch block and then storing it past the caches (9910ae8) lost to prefetching the destination (fca3c1e). On a
quiet Zen 3 it gave 3.7 GB/s against 4.5 on one thread, and 2.7 against 3.4 on each of 16. Its stores come in a burst, with no
arithmetic to hide behind.

AVX2 has no instruction to spread bytes. Shuffling 16 lanes at a time, by the sum of two table entries, made decoding about 40%
faster than 8 at a time. The same trick for packing gained nothing, and was dropped.
