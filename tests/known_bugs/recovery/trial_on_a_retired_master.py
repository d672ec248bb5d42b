"""B1590. A trial of a backup takes the real cluster's nodes, if one spare runs at a retired master's address.

Master A is replaced by D, and the masters get the new list. The nodes have not been restarted since. A backup and copies of the
disks are then tried on A's address and two new ones. Every command names only the spares, and the real cluster is serving.

--no-disks: the trial has no disks, and uses --nodes-lost. --updated: the nodes have had the new list since before A left.
--purge: the trial also purges. --control uses a new address in place of A's.
"""

from rig import *

import kvkeep

F, KEYS = set(sys.argv), [f"k{i}" for i in range(30)]


def relist(c, procs, addrs):
    for it in procs:
        it.stop()
        it.args[it.args.index("--masters") + 1] = ",".join(addrs)
        it.start(), time.sleep(0.7), c.settle()


def run(control):
    with Cluster(3, 3, "16MiB") as c, Cluster(3, start=False) as s:
        with kvkeep.Client(c.addrs) as client:
            fill(client, KEYS, 1000)
        a, d = c.roles()[2], free_address()
        current = [it for it in c.addrs + [d] if it != a.address]
        c.add_master(d, "--masters", ",".join(c.addrs + [d]), "--join")
        assert c.cli("masters", "add", d).returncode == 0
        if "--updated" in F:
            relist(c, c.nodes, current)
        assert c.cli("masters", "remove", a.address).returncode == 0
        a.stop()
        c.addrs = current
        relist(c, c.roles(), current)
        if not control:
            s.addrs[0] = a.address
        time.sleep(1)
        for i, node in enumerate(c.nodes):
            shutil.copy(f"{node.data}/0.disk", f"{s.dir}/{i}.copy")
        assert c.cli("backup", backup := f"{s.dir}/backup").returncode == 0

        for i, address in enumerate(s.addrs):
            sh("kvkeep", "restore", backup, "--dir", f"{s.dir}/master-{i}")
            s.add_master(address, "--masters", ",".join(s.addrs))
        for i in range(0 if "--no-disks" in F else 3):
            (node := s.add_node("16MiB")).kill()
            shutil.copy(f"{s.dir}/{i}.copy", f"{node.data}/0.disk"), node.start()
        time.sleep(3)
        done = s.cli("recover", "--accept-loss", *["--nodes-lost"] * ("--no-disks" in F))
        print("the trial's recover:", done.returncode, done.stdout, done.stderr[-300:])
        time.sleep(6)
        if "--purge" in F:
            print(s.cli("purge", "default").stdout)
        for it in s.masters + s.nodes:
            it.kill()
        time.sleep(12)
        status = json.loads(c.cli("status", "--json", "--timeout", "2").stdout)
        with kvkeep.Client(c.addrs) as client:
            got = [it.status.name for it in client.get_many_into(KEYS, [bytearray(1000) for _ in KEYS], timeout=3)]
            put = client.put("new", b"x", timeout=2).name
        stored = sum("storing a recovery" in open(node.log).read() for node in c.nodes)
        if "--aftermath" in F:
            print(*open(c.nodes[0].log).readlines()[-8:])
            [(n.stop(), n.start()) for n in c.nodes], time.sleep(4)
            print(c.cli("status").stdout, c.cli("recover", "--accept-loss"))
        return got.count("HIT") < 30, (
            f"12 s after the spares stopped, the real cluster hits {got.count('HIT')} of 30 and a put is {put}. {stored} real nodes "
            f"stored the trial's recovery. Primary {status['primary']}, problems {sorted({it['kind'] for it in status['problems']})}"
        )


main(run)
