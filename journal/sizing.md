# Sizing a cluster from a trace

**Chosen:** read what a trace can show, and print a note for whatever must be assumed.

## The problem

A trial as a new user (model-run) found three silent errors in `bench policy`. An adapter's trace gave four times the disk, since its blocks had 128 tokens and not 512.
Five joined traces gave a hit rate of 84% for 35%. A time named `timestamp_ms` gave 16% for 35% under a write budget.

| Question | Options | Choice |
|---|---|---|
| Lines out of order | Refuse them, or sort them | Sort, with a note. The old rule played a late line with the one before it, so each replica ran alone in the whole cache. Two days that both count from zero are now overlaid, which is why the note stays |
| Tokens in a block | Demand the flag, or infer it | The line's `block_tokens`, or else the one power of two that fits 95% of the lines' `input_length`. Tair's sample has 256 where Mooncake's trace has 512, so the old default would have doubled its disk |
| A time under an unknown name | Guess from the names, or say that there is none | Four names with units are known. With no time, a write budget is refused and bandwidth is left out |
| Hybrid and compressed models | A formula for each configuration, or refusal | Four are known by name, from published sizes of a block. Other such configurations are refused: the old formula counted a linear layer as full attention, and each new family would need new terms |
| Nodes | By the mean, or by the peak | The busiest 10 s, with nodes half busy. That is a margin and no measurement. In the scale model, loads turned late with links 72% used |

Blocks of several sizes are still replayed as one size, so the hit rate of such a trace is an estimate.

## A second person's check

The public trace, joined traces and extreme flags gave sound answers. Of 21 rewritten forms of a trace, none was misread, and nine were refused.
We tried two published `config.json` files, and the defaults that Transformers writes for 37 kinds of model.

- **B740.** Gemma 4 was sized 14% low, since its global layers have wider heads. Heads are now summed layer by layer. GPT-2's and Falcon's names for them are read too. DBRX is still refused.
- **B741.** `--node-speed 100Gb` was taken for 100 GB/s, which could give an eighth of the nodes. A rate in bits is now refused, in a node's `--bandwidth` too.
