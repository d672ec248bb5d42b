"""What the engine adapters share.

- `settings` reads the options, and `releases` says which engines an adapter may run in.
- `identity`, `facts`, `code`, `weights`, `places` and `tensors` decide which key a block gets, and `probe` its stamp.
- `addons` and `sources` find what other code has done to an engine.
- `causal` says which models have prefixes that can be shared.
- `store` turns every fault in the cluster into a miss, and `errors` keeps our own bugs from ending the engine.
- `retries` asks again for the keeps that a fault has held up.
- `intercept` reaches the parts of an engine that its plug-in interface leaves out.
- `costs` chooses between loading and recomputing, by the rates that `load_clock` measures.
- `counters` and `trace` record what happened, and `residency` tells routers what this machine holds.
- `pages`, `joined` and `staging` move blocks of CPU and GPU tensors.

Only `facts`, `code`, `addons`, `sources`, `probe`, `tensors`, `pages`, `joined` and `staging` need torch.
"""
