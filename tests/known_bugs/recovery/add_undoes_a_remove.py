"""B1594. A waiting `masters add` undoes a confirmed `masters remove`. --control removes after the add has ended."""

from rig import *


def run(control):
    with Cluster(3, 1, "16MiB") as c:
        add = c.spawn("masters", "add", typo := free_address(), "--timeout", "5")
        add.wait() if control else time.sleep(1)
        assert (removed := c.cli("masters", "remove", typo)).returncode == 0
        add.wait()
        is_back = any(it["address"] == typo for it in c.status()["masters"])
        return is_back, f"remove said {removed.stdout!r}; afterwards {typo} is a member: {is_back}"


main(run)
