"""A key space's hit rate in `status` is too high for a worker that matches a prompt and then loads it with `locate_prefix`.

Those are the calls of `Store.match` and `Store.load`, which the transformers adapter uses. Each of 20 prompts is asked twice,
so half of the blocks hit. With --control the load is a `load_prefix`.
"""

import time

import rig


def run(control):
    with rig.Cluster() as cluster, cluster.client() as client:
        client.set_key_space("model", "space")
        loaded = 0
        for number in [*range(20)] * 2:
            keys, buffers = [f"{number}-{block}" for block in range(3)], [bytearray(100) for _ in range(3)]
            if not all(client.origins(keys, prefix=True)):
                client.save_prefix(keys, buffers)
            elif control:
                loaded += client.load_prefix(keys, buffers)
            else:
                loaded += len(client.read_prefix(client.locate_prefix(keys), 0, buffers))
        rig.need(loaded == 60, f"{loaded} blocks were loaded")
        time.sleep(12)
        recent = cluster.status()["tenants"][0]["key_spaces"][0]["recent"]
        shown = recent["found"] / (recent["found"] + recent["missed"])
        return abs(shown - 0.5) > 0.05, f"60 of 120 blocks hit. The key space has {recent}, a hit rate of {shown:.1%}."


rig.main(run)
