# How an engine asks for a keep

A save with `keep` is declined unless every block before it is stored. But vLLM saves a prompt from several ranks and threads at once, and does not save what is cached already.

| Option | Verdict |
|---|---|
| Pass `keep` with each save | Not built. Parts would race and decline each other, each would carry the whole chain, and a hit would extend nothing |
| A new call that keeps stored keys | Not built, as the next needs no new message |
| **Once the saves have ended, save one byte after all the keys that a load would read** | Chosen. It is one answer for all shards and windows, and a declined keep costs no save. It adds a lookup and one small object for each prompt |

## Telling the request

vLLM takes a connector's answer as the request ends. One that only warms the cache ends before its saves.

| Option | Verdict |
|---|---|
| Answer "not yet known" | Not built. That would be the usual answer |
| Wait in the scheduler | Not built. It stops every other request, and the saves are reported only by steps |
| **Hold back that request's last output** | Chosen. Only a request that sets its own `keep` waits |

## What is left

SGLang saves the nodes of its tree, which belong to no request. LMCache's plug-in sees only keys. So both take the server's `keep` alone, and only for what they save, not for hits.
Under LMCache a request with its own `ttl` is not stored, since it would outlive it.
