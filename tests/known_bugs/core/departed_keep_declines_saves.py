"""A prompt that was kept on a lender's disk can't be cached again once the lender has left, while any tenant's pins fill the nodes' bound.

Another tenant has pinned what it may. The lender saves a system prompt, keeps it for a day, and leaves for good. Every plain save of that prompt, or of
one that begins with it, is then DECLINED, with the same size, no `ttl`, and the nodes three quarters empty.
--control: the lender does not keep the prompt.
"""

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--election-timeout", "3s", "--lease", "3s") as cluster:
        [cluster.node("32MiB") for _ in range(3)], cluster.settle()
        keys, block = [f"system-{n}" for n in range(8)], os.urandom(65_000)
        with Client(cluster.addresses, tenant="other", timeout=20) as other:
            [other.put(f"pinned-{n}", block, pin=True) for n in range(400)]
        with Client(cluster.addresses, timeout=20, disk=f"{cluster.dir}/lent", disk_size="32MiB") as lender:
            need(set(lender.save_prefix(keys, [block] * 8)) == {Status.SAVED}, "the prompt was not saved")
            need(
                CONTROL or lender.save_prefix(keys, [block], keep=86_400) == [Status.EXISTS], "the prompt was not kept"
            )
        with Client(cluster.addresses, timeout=20) as worker:
            until(lambda: any(it["departed"] for it in cluster.status()["namespaces"]), 20, "the lender did not depart")
            statuses = []
            for n in range(20):
                prompt = keys + [f"question-{n}"]
                loaded = worker.load_prefix(prompt, [bytearray(len(block)) for _ in prompt])
                statuses += worker.save_prefix(prompt, [block] * (9 - loaded))
                time.sleep(0.4)
            return (
                loaded == 0,
                f"20 requests saved {tally(statuses)}, and the last loaded {loaded} of 8. Problems: {cluster.status()['problems']}",
            )


main(scene)
