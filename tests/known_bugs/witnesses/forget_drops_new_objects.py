"""Forgetting a witness should drop only what the roll call hides. After a purge of any tenant, it also drops every tenant's
objects that were saved since the restart, and are being served from a healthy node. The control leaves the purge out."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=2) as c, Client(c.addrs, tenant="acme") as client:
        (master,), dead = c.masters, c.nodes[1]
        save(client, "old")
        disk = c.disk_of(dead)
        dead.kill(), master.kill(), master.start()
        c.settle(), time.sleep(11)  # the roll call stalls
        CONTROL or need(c.cli("purge", "someone-else").returncode == 0, "purge")
        new = save(client, "new")
        need(read(client, new) == {"HIT": 100}, "the new objects hit")
        need(c.cli("forget", disk).returncode == 0, "forget")
        time.sleep(2)
        got = read(client, new)
        return got != {"HIT": 100}, f"objects saved on the healthy node since the restart give {got}"


run(main)
