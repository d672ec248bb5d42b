"""Replays chat traffic over a link with delay and loss, to count the loads that give up on a healthy node.

    sudo unshare --net python3 benchmarks/far_link.py --round-trip-ms 5 --loss-percent 1 -- REPLAY_FLAGS

Everything listens on NEAR and is dialled at FAR. A packet for FAR leaves by a TUN device and is written back, later or
never, with its addresses swapped, which keeps its checksums valid. Unlike netem, that needs no kernel module.
"""

import argparse
import fcntl
import os
import random
import select
import socket
import struct
import subprocess
import tempfile
import threading
import time
from collections import deque
from contextlib import ExitStack
from pathlib import Path

NEAR, FAR = "127.1.0.1", "127.1.0.2"
MASTER_PORTS, NODE_PORTS = range(7100, 7103), range(7110, 7114)
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def open_link() -> int:
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit("run it in a network namespace of its own, with `unshare --net`")
    link = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(link, TUNSETIFF, struct.pack("16sH22x", b"far", TUN_WITHOUT_HEADER))
    Path("/proc/sys/net/ipv4/conf/far/route_localnet").write_text("1")
    subprocess.run(["ip", "address", "add", NEAR, "peer", FAR, "dev", "far"], check=True)
    subprocess.run(["ip", "link", "set", "far", "mtu", "60000", "up"], check=True)
    return link


def reflect(link: int, delay: float, loss: float) -> None:
    held: deque[tuple[float, bytes]] = deque()
    while True:
        if select.select([link], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
            packet = os.read(link, 65536)
            if packet[0] >> 4 == 4 and random.random() >= loss:
                held.append((time.monotonic() + delay, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while held and held[0][0] <= time.monotonic():
            os.write(link, held.popleft()[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--round-trip-ms", type=float, default=5)
    parser.add_argument("--loss-percent", type=float, default=1, help="each way")
    parser.add_argument("--kvkeep", default="target/release/kvkeep")
    parser.add_argument("replay_flags", nargs="*")
    args = parser.parse_args()
    conditions = (open_link(), args.round_trip_ms / 2000, args.loss_percent / 100)
    threading.Thread(target=reflect, args=conditions, daemon=True).start()

    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        credentials, masters = f"{folder}/credentials", ",".join(f"{FAR}:{port}" for port in MASTER_PORTS)
        create = [args.kvkeep, "credentials", "create", "--dir", credentials, "--tenant", "replay"]
        subprocess.run(create, check=True, capture_output=True)
        connect = ["--masters", masters, "--credentials", credentials]
        for port in [*MASTER_PORTS, *NODE_PORTS]:
            path = f"{folder}/{port}"
            role = ["master", "--dir", path] if port in MASTER_PORTS else ["node", "--disk", path, "--disk-size=1GiB"]
            addresses = ["--listen", f"{NEAR}:{port}", "--advertise", f"{FAR}:{port}"]
            server = stack.enter_context(subprocess.Popen([args.kvkeep, *role, *addresses, *connect, "--log=warn"]))
            stack.callback(server.kill)
        init = [args.kvkeep, "init", *connect, f"--cluster-file={folder}/cluster", "--timeout=1m"]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        connect = ["--masters", f"{folder}/cluster", "--credentials", credentials]
        status = [args.kvkeep, "status", *connect]
        for _ in range(100):
            table = subprocess.run(status, capture_output=True, text=True, check=False).stdout
            if table.count(" open ") == len(NODE_PORTS):
                break
            time.sleep(0.2)
        else:
            raise SystemExit("the cluster did not start")
        replay = [args.kvkeep, "bench", "replay", *connect, "--log=counters=debug", *args.replay_flags]
        subprocess.run(replay, check=True)
        # An epoch above 1 shows a false failover.
        subprocess.run(status, check=True)


if __name__ == "__main__":
    main()
