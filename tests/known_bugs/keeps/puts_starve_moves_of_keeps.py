"""B2094. While puts keep the nodes' write budgets spent, keeps that lie only on a lent disk never move, and `status` lists nothing.

The blocks then leave with their worker. --control: no puts. Arguments: ask (keep again), drain (drain the lent disk), rest (the puts stop).
"""

import threading

from rig import *

from kvkeep import Client

MODE = next((it for it in sys.argv[1:] if it != "--control"), "wait")


def scene():
    with Cluster("--election-timeout", "2s") as cluster:
        for _ in range(3):
            cluster.node("1MiB", "--witness")
        cluster.settle()
        block, keys, stop, puts, note = os.urandom(16384), [f"k{n}" for n in range(40)], threading.Event(), [], ""
        with Client(cluster.addresses, tenant="b") as b:

            def load():
                n = 0
                while not stop.wait(0.005):
                    n += 1
                    puts.append(b.put(f"p{n}", block[:8000]))

            address = free_address()
            proxy = Proxy(address)
            with Client(
                cluster.addresses,
                tenant="a",
                disk=f"{cluster.dir}/a",
                disk_size="128MiB",
                listen=address,
                advertise=proxy.address,
                timeout=40,
            ) as a:
                need(tally(a.save_prefix(keys, [block] * 40, keep=3600)) == {"SAVED": 40}, "not saved")
                proxy.refuse()
                for _ in range(3):
                    cluster.node("64MiB", "--write-budget", "30")
                cluster.settle()
                t = threading.Thread(target=load, daemon=True)
                CONTROL or t.start()
                time.sleep(10)
                need(CONTROL or any(it.name == "DECLINED" for it in puts), "budget not spent")
                proxy.mode = "pass"
                cluster.node("1MiB", "--write-budget", "1")
                time.sleep(8)
                lent = lambda: next(it for it in cluster.status()["namespaces"] if it["owner"])
                before, began = lent()["objects"], now()
                if MODE == "ask":
                    note = tally(a.save_prefix(keys, [block] * 40, keep=7200))
                elif MODE == "drain":
                    p = subprocess.Popen(["kvkeep", "drain", str(lent()["id"]), "--masters", cluster.list])
                    try:
                        note = p.wait(50)
                    except subprocess.TimeoutExpired:
                        p.kill()
                        note = "drain hangs"
                else:
                    MODE == "rest" and stop.set()
                    time.sleep(float(os.environ.get("WAIT", 50)))
                note = f"{MODE}: {note} in {now() - began:.1f}s, lent objects {before} -> {lent()['objects']}, problems {[it['kind'] for it in cluster.status()['problems']]}"
                stop.set()
            CONTROL or t.join()
        with Client(cluster.addresses, tenant="a") as r:
            buffers = [bytearray(16384) for _ in keys]
            n = r.load_prefix(keys, buffers)
            assert all(it == block for it in buffers[:n])
    return n < 40, f"{note}; {n} of 40 load after the lender left; b's puts {tally(puts)}"


main(scene)
