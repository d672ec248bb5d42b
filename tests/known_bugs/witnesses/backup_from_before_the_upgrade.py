"""A backup of the masters from before the upgrade names no witnesses, so its roll call ends on silence. A removed value returns if its
node has been down since the upgrade, and the node that witnessed the removal is down now. In the control that one is up."""

import tarfile

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=2, size="4MiB", start=False) as c, Client(c.addrs, tenant="acme") as client:
        (master,), (holder, witness) = c.masters, c.nodes
        with tarfile.open(f"{HERE}/../../../crates/cli/tests/fixtures/version-3.tar.gz") as stored:
            stored.extractall(c.dir, filter="data")
        at = master.argv.index("--masters")
        master.argv[at : at + 2] = ["--advertise", "stored.invalid:7100", "--lease", "2s"]

        def start(*nodes):
            shutil.rmtree(master.data, ignore_errors=True), shutil.copytree(f"{c.dir}/master", master.data)
            [it.start() for it in (master, *nodes)], time.sleep(6)

        start(witness)
        need(client.remove("filler 1").name == "REMOVED", "remove")
        master.kill(), witness.kill()
        start(holder, *[witness] * CONTROL)
        got = client.get_into("filler 1", bytearray(200_000)).status.name
        return got == "HIT", f"the removed key gives {got}"


run(main)
