"""One standby lags behind a link of 0.4 Mbit/s, and the other restarts. No primary is elected, though both others are well.

--control: the link has 1.2 Mbit/s, which is still slower than the log. Needs root, nft and tc.
"""

from rig import *

own_network()

import kvkeep


def narrow_link_to(master, kbit):
    for line in (
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {kbit}kbit",
        "qdisc add dev lo parent 1:1 bfifo limit 18k",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {master.port} 0xffff flowid 1:1",
    ):
        sh("tc", *line.split())


def save_for(client, seconds, until_saved=False):
    end = now() + seconds
    while (began := now()) < end:
        statuses = client.save_prefix([f"{began}-{n}" for n in range(100)], [bytes(1 + n) for n in range(100)])
        if until_saved and statuses[-1] is kvkeep.Status.SAVED:
            return True
        time.sleep(max(0, began + 0.03 - now()))
    return False


def run(control):
    sh("ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500")
    with Cluster(size="300MiB") as c, kvkeep.Client(c.addrs, timeout=2) as client:
        _, other, slow = c.roles()
        narrow_link_to(slow, 1200 if control else 400)
        save_for(client, 30)
        assert any(it["kind"] == "master_lagging" for it in c.status()["problems"])
        other.stop()
        save_for(client, 20)
        other.start()
        saved = save_for(client, 20, until_saved=True)
        return not saved, f"{'a' if saved else 'no'} put was saved within 20 s of the other standby's start"


main(run)
