"""Master A goes on alone and is recovered twice. It dies, and B is recovered and saves a key. When A returns, that key is lost to an alarm.
In the control A is recovered once."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=3, nodes=2, master_args=["--lease", "2s"]) as c:
        a, b, third = c.masters

        def put(name):
            with Client(c.addrs, timeout=20) as client:
                # A remove leaves its mark on the disks.
                need(client.remove(save(client, "gone", 1)[0]).name == "REMOVED", "a remove")
                return save(client, name, 1)

        def recover():
            time.sleep(3)
            done = c.cli("recover", "--accept-loss", "--timeout", "30s")
            need(done.returncode == 0, done.stderr)

        put("first"), b.kill(), third.kill(), recover(), put("once")
        if not CONTROL:
            a.freeze(), shutil.copytree(a.data, a.data + ".old"), a.thaw()
            put("lost"), a.kill(), shutil.rmtree(a.data), os.rename(a.data + ".old", a.data)
            a.start(), recover(), put("twice")
        a.kill(), b.start(), recover()
        keys = put("last")
        a.start(), time.sleep(8)
        with Client(c.addrs, timeout=20) as client:
            got = read(client, keys)
        return got != {"HIT": 1}, f"the last key gives {got}; problems {c.problems()}"


run(main)
