"""After an upgrade from 6b3d1a5, a flood evicts the head of a prompt whose last block that version had pinned.

Only its log held the links between blocks, and a snapshot has replaced that. --control: the saves are still in the log.
crates/cli/tests/fixtures/store-pinned-prompts.py made both archives.
"""

from pathlib import Path

from rig import *

from kvkeep import Client

HERE = Path(__file__).resolve().parent
IN_LOG = HERE.parents[2] / "crates/cli/tests/fixtures/version-7-pinned-prompts.tar.gz"


def scene():
    with tempfile.TemporaryDirectory(prefix="kvkeep-") as folder:
        os.chdir(folder)
        subprocess.run(["tar", "xzf", IN_LOG if CONTROL else HERE / "pinned-prompts-in-a-snapshot.tar.gz"], check=True)
        master, node = free_address(), free_address()
        commands = [
            ["master", "--listen", master, "--advertise", "stored.invalid:7100", "--dir", "master"],
            ["node", "--listen", node, "--masters", master, "--disk", "node-0.disk", "--disk-size", "4MiB"],
        ]
        processes = [Process(["kvkeep", *it], it[2], f"{it[0]}.log") for it in commands]
        try:
            with Client([master], tenant="acme", timeout=30) as client:
                prompt = [f"system {n}" for n in range(10)] + [f"first {n}" for n in range(5)]
                until(lambda: client.match_prefix(prompt) == 15, 60, "the prompt is not there")
                for batch in range(200):
                    keys = [f"flood {batch} {n}" for n in range(20)]
                    client.put_many(keys, [b"x"] * 20), client.get_many_into(keys, [bytearray(1) for _ in keys])
                left = client.match_prefix(prompt)
                return left < 15, f"{left} of its 15 blocks can be loaded"
        finally:
            [it.kill() for it in processes]


main(scene)
