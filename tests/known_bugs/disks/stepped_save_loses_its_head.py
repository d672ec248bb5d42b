"""A full quota holds lone keys that nobody has read. Prompts of 1,000 blocks are saved side by side, in calls of 334 blocks, and lose their heads.
A sixth of the quota is saved between two calls for one prompt.
Neighbouring blocks differ in size, so that they are not packed, as large ones are not.

--control: the quota is empty.
"""

from rig import *

from kvkeep import Client

SIZE, STEP = 4000, 334


def attempt():
    """Whether the bug showed, or None if a save was declined, and what was seen."""
    with Cluster() as cluster, Client(cluster.addresses, timeout=30) as client:
        [cluster.node(size="64MiB") for _ in range(2)]
        cluster.settle()
        need(cluster.cli("quota", "default", str(6000 * 4096)).returncode == 0, "the quota was refused")
        block = body("block", SIZE)
        for first in range(0, 0 if CONTROL else 7500, 100):
            client.put_many([f"lone-{first + n}" for n in range(100)], [block] * 100)
        prompts = [[f"prompt-{at}-{n}" for n in range(1000)] for at in range(3)]
        blocks = [block, block[1:]] * 500
        for first in range(0, 1000, STEP):
            for keys in prompts:
                saw = tally(client.save_prefix(keys[: first + STEP], blocks[first : first + STEP]))
                if "DECLINED" in saw and not CONTROL:
                    return None, f"a save gave {saw}, with {sum(client.exists(keys[:first]))} of {first} earlier blocks"
                need(set(saw) == {"SAVED"}, f"a save gave {saw}")
        counts = [(client.match_prefix(keys), sum(client.exists(keys))) for keys in prompts]
        return any(loads < stored for loads, stored in counts), f"blocks that load, and that are stored: {counts}"


def scene():
    """Victims are chosen by sampling, so about one attempt in 40 spares all three heads or declines a save."""
    spared, declined = None, 0
    for _ in range(6):
        shown, saw = attempt()
        if shown:
            return True, saw
        print(saw)
        spared, declined = (spared, declined + 1) if shown is None else (saw, declined)
        need(declined <= 1, "two attempts had a save declined")
    return False, spared


main(scene)
