"""A master stops, and misses a remove. The only node is then replaced, and its disk is forgotten. That master and that disk are
recovered apart from the rest, and save some keys. The other side then saves and removes the same keys. Once the two sides meet,
the removed values are served, and `status` lists no problem.

--control: the master misses no remove, so the recovery finds no lost history, and the meeting raises the alarm.
"""

from rig import *

from kvkeep import Client

SIZE = 4000


def scene():
    with Cluster() as cluster:
        old = cluster.node(size="4MiB")
        cluster.settle()
        forgotten, primary = cluster.disks_of(old)[0]["id"], cluster.primary()
        lone, standby = (it for it in cluster.masters if it is not primary)
        far = [primary.address, standby.address]
        with Client(far, timeout=30) as client:
            # Only the lone master can complete these commits, so its log has them.
            standby.child.send_signal(signal.SIGSTOP)
            early = save(client, "early", 2, SIZE)
            need(tally([client.remove(early[0])]) == {"REMOVED": 1}, "the first remove failed")
            (old if CONTROL else lone).kill()
            standby.child.send_signal(signal.SIGCONT)
            need(CONTROL or tally([client.remove(early[1])]) == {"REMOVED": 1}, "the second remove failed")
        lone.kill(), old.kill()
        new = cluster.node(size="4MiB")
        need(cluster.wait(lambda s: len(s["namespaces"]) == 2), "the new node did not mount")
        need(cluster.wait(lambda _: cluster.cli("forget", forgotten).returncode == 0), "the disk was not forgotten")
        need(cluster.wait(lambda s: len(s["namespaces"]) == 1), "the disk is still listed")

        # The sides run by turns, which stands for a partition.
        far_side = lambda how: [it.child.send_signal(how) for it in (primary, standby, new)]
        far_side(signal.SIGSTOP)
        lone.start(), old.start()
        run("kvkeep", "recover", "--masters", lone.address, "--accept-loss", "--timeout", "30s")
        with Client([lone.address], timeout=30) as client:
            keys = save(client, "key", 5, SIZE)
        lone.kill(), old.kill()
        far_side(signal.SIGCONT)
        with Client(far, timeout=30) as client:
            # The thawed node may pass for silent at first.
            put_all = lambda _: set(tally(client.put(key, body(key, SIZE)) for key in keys)) <= {"SAVED", "EXISTS"}
            need(cluster.wait(put_all), "the other side's puts failed")
            need(tally(map(client.remove, keys)) == {"REMOVED": 5}, "the other side's removes failed")

        lone.start(), old.start()
        is_settled = lambda disk: disk["ahead"] or disk["state"] == "open" and not disk["silent"]
        have_met = lambda s: all(m["voter"] for m in s["masters"]) and sum(map(is_settled, s["namespaces"])) == 2
        need(cluster.wait(have_met), "the sides did not meet")
        with Client(cluster.addresses, timeout=30) as client:
            saw = count(client, keys, SIZE)
        return "HIT" in saw, f"removed keys give {saw}, and the problems are {cluster.problems()}"


main(scene)
