"""What the engine adapters share.

- `settings` reads the options.
- `identity`, `weights` and `tensors` decide which key a block gets.
- `store` turns every fault in the cluster into a miss, and `errors` keeps our own bugs from ending the engine.
- `intercept` reaches the parts of an engine that its plug-in interface leaves out.
- `costs` chooses between loading and recomputing.
- `counters` and `trace` record what happened, and `residency` tells routers what this machine holds.
- `pages` and `staging` move blocks of CPU and GPU tensors.

Only `tensors`, `pages` and `staging` need torch.
"""
