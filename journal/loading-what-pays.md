# Loading as much as pays

## The problem

A hit was loaded whole or not at all. With an H200's rates for an 8B model, 32,000 tokens of which nine tenths were in the local cache were declined,
because the last tenth lay behind a link of 0.25 GB/s. And a load had to beat recomputing even when its request could not have run yet.
Under vLLM 0.36 a queued request's load did not even start: with `--max-num-inflight-kv-loads`, 0 of 8 objects were loaded while the batch was full.

## The rule

A load gains the prefill that it saves, less the part of its own time that outlasts the request's wait in the queue. The adapter takes the length with
the most gain. The whole hit gets 25 ms of credit, so that short prompts keep their hits, and with one length and no wait this is the old rule.

These are the cost model's figures for that prompt, not a GPU's. Recomputing takes 1.34 s.

| Change | Tokens loaded | Seconds to the first token, beyond the wait |
|---|---|---|
| Before | 0 | 1.34 |
| The best shorter prefix alone | 28,800 | 0.32 |
| And a wait of 1 s | 29,952 | 0.09 |
| And a wait of 2 s | 32,000 | 0 |

## Which lengths

| Option | Verdict |
|---|---|
| Every length | Not built. vLLM asks again in each step until the request has blocks, and a prompt may have thousands of chunks |
| The whole, and the local head | Not built. With a wait, the best end lies within the slow part |
| **Sixteen evenly spaced, and the end of the local head** | Chosen |

A window or a Mamba state must exist where a request resumes. The lookup searched for them only from the prompt's end, so it now searches from the local head's end too.
That costs one more request to the masters, and only for a hybrid model whose hit is partly local.

Choosing among 1,000 chunks takes 212 to 340 µs, against 796 to 1,711 for the one choice before, in three alternating runs. The old code hashed every key, which only a declined load needs.

## How long a request will wait

| Option | Verdict |
|---|---|
| Give a queued load the whole `timeout`, and cancel it when a slot comes free | Not built. It needs no estimate, but a parked request can't be recalled from vLLM, and the lanes take a fixed deadline |
| The time that the request has waited so far | Not built. It is 0 for the head of the queue, whose load starts first |
| **The mean time between the last 16 starts while the batch was full, for each request ahead and itself** | Chosen. It is 0 once the batch has room. If it errs high, a request waits for its load for at most `timeout` |

SGLang's and LMCache's loads get no such allowance yet.

## Which requests may load early

vLLM asks as a request arrives, before its lookup has ended, and keeps those that may load in a queue of their own. A miss at its head holds back the loads behind it until a slot is free.
Letting them pass looked better, until reading showed that vLLM gives each free slot to a loaded request first. A miss would then wait for as long as hits kept coming.
So every request joins that queue, and its order stands.
