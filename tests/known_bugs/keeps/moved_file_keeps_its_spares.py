"""A worker's hot objects lie on its lent disk, and have spares on a node. The node's file is copied to a new drive.
Another tenant then saves what just fits the node, and loses objects while those spares stay (B2162).
 --control: the node restarts on its own file.
"""

import threading

from rig import *

from kvkeep import Client, Status

COUNT, SIZE = 24, 1 << 20


def scene():
    with Cluster("--lease", "3s", "--election-timeout", "2s") as cluster:
        node = cluster.node("64MiB")
        [cluster.node("1MiB", "--witness") for _ in range(2)]
        cluster.settle()
        keys, block, ending = [f"k{n}" for n in range(COUNT)], os.urandom(SIZE), threading.Event()
        address = free_address()
        link = Proxy(address)
        link.rate = 3e6
        lender = Client(
            cluster.addresses,
            disk=f"{cluster.dir}/lent",
            disk_size="128MiB",
            listen=address,
            advertise=link.address,
            timeout=10,
        )
        client, other = Client(cluster.addresses, timeout=10), Client(cluster.addresses, tenant="other", timeout=10)
        time.sleep(1)
        need(all(lender.put(key, block) is Status.SAVED for key in keys), "not saved")
        counts = lambda: [
            ("lent" if it["owner"] else it["state"], it["objects"]) for it in cluster.status()["namespaces"]
        ]
        need(("lent", COUNT) in counts(), "they are not on the lent disk")

        def read():
            while not ending.is_set():
                client.get_into(random.choice(keys), bytearray(SIZE), timeout=2), time.sleep(0.02)

        [threading.Thread(target=read, daemon=True).start() for _ in range(16)]
        until(lambda: cluster.disk_of(node)["objects"] >= 4, 25, "no spares went to the node")
        old = cluster.disk_of(node)["id"]
        link.rate = 0
        node.kill(), ending.set(), print("spares:", counts())
        if not CONTROL:
            shutil.copy(node.disk, node.disk + ".new"), os.replace(node.disk + ".new", node.disk)
        time.sleep(float(os.environ.get("AWAY", 1))), node.start(), cluster.settle(), time.sleep(4)
        print("back:", counts())
        need(CONTROL or cluster.cli("forget", old).returncode == 0, "could not forget the old id")
        time.sleep(float(os.environ.get("WAIT", 10))), print("forgotten:", counts())
        extra, fill = cluster.disk_of(node)["objects"], [f"f{n}" for n in range(58)]
        need({other.put(key, block) for key in fill} == {Status.SAVED}, "not saved")
        time.sleep(1), print("filled:", counts())
        lost = len(fill) - sum(other.exists(fill))
        left = cluster.disk_of(node)["objects"] - (len(fill) - lost)
        need(all(client.exists(keys)), "the worker's objects are gone")
        [it.close() for it in (client, other, lender)]
    return (
        lost > 0,
        f"{extra} spares were left after 14 s unread, and {left} after the puts. {lost} of the other tenant's 58 were evicted",
    )


main(scene)
