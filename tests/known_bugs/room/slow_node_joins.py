"""B2600. An empty node with a slow link joins a full cluster, and takes more new prompts than its link can serve.

Light puts come first, which end its trial and show nothing of its link.

--control: its link is as fast as the others'.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import *

from kvkeep import Client, Status

BLOCKS, BLOCK = 4, os.urandom(1 << 20)
FAST, SLOW = 1000, 100
# The four fast links could carry all the new prompts in a tenth of this.
LONG_S = 1.0


def tc(words):
    subprocess.run(["tc", *words.split()], check=True)


def shape(node, megabits):
    """Gives the node a full-duplex link."""
    port = int(node.address.split(":")[1])
    for flow, side in ((f"1:{port:x}", "sport"), (f"1:{port + 0x8000:x}", "dport")):
        tc(f"class add dev lo parent 1: classid {flow} htb rate {megabits}mbit burst 128k cburst 128k quantum 60000")
        tc(f"filter add dev lo parent 1: protocol ip u32 match ip {side} {port} 0xffff flowid {flow}")


def scene():
    need([name for _, name in socket.if_nameindex()] == ["lo"], "it shapes links, so it needs a network of its own")
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000"], check=True)
    tc("qdisc add dev lo root handle 1: htb")
    with Cluster("--election-timeout", "1s", "--lease", "60s") as cluster:
        [shape(cluster.node("64MiB"), FAST) for _ in range(4)]
        cluster.settle()
        keys = lambda prompt: [f"{prompt}.{n}" for n in range(BLOCKS)]
        with Client(cluster.addresses, timeout=20) as client, ThreadPoolExecutor(12) as pool:

            def save(prompt):
                need(set(client.save_prefix(keys(prompt), [BLOCK] * BLOCKS)) == {Status.SAVED}, "not saved")

            def load(prompt):
                buffers = [bytearray(len(BLOCK)) for _ in range(BLOCKS)]
                found = client.load_prefix(keys(prompt), buffers)
                need(buffers[:found] == [BLOCK] * found, "wrong bytes")
                return found

            [save(prompt) for prompt in range(80)]
            list(pool.map(load, range(60, 80)))
            # A quiet cluster lets the room of one empty disk hold back all evictions.
            time.sleep(2)
            late, megabits = cluster.node("64MiB"), FAST if CONTROL else SLOW
            shape(late, megabits)
            cluster.settle()
            for n in range(1000):
                client.save_prefix([f"light.{n}"], [BLOCK[:4096]])
                time.sleep(0.015)
            new = range(100, 112)
            list(pool.map(save, new))
            taken, began = cluster.disk_of(late)["used"], now()
            found, took = sum(pool.map(load, new)), now() - began
        # A busy machine makes any load slow, so the link must account for the time.
        is_held_up = taken * 8 / (megabits * 1e6) > LONG_S and (took > LONG_S or found < len(new) * BLOCKS)
        return is_held_up, f"the new node took {taken >> 20} of 48 MiB, and {found} blocks loaded in {took:.1f} s"


main(scene)
