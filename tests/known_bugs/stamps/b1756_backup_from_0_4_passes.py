"""A backup taken just before the upgrade has no stamp, so put back as new files it vouches for its masters.
KVKEEP_RELEASED names the program of cce27b73. --control takes the backup just after the upgrade."""

from uprig import *

KEYS = names("key", 30)


def run(control):
    with Up() as u:
        u.start(os.environ["KVKEEP_RELEASED"])
        with u.client() as c:
            fill(c, KEYS, SIZE)
        time.sleep(2)
        if control:
            u.stop()
            u.start()
        u.stop()
        sh("cp", "-a", u.dir, f"{u.root}/backup")
        u.start()
        with u.client() as c:
            assert all(c.remove(k).name == "REMOVED" for k in KEYS)
        u.stop()
        shutil.rmtree(u.dir)
        sh("cp", "-a", f"{u.root}/backup", u.dir)
        u.start()
        time.sleep(2)
        got = u.gets(KEYS)
        return "HIT" in got, f"30 removed keys give {got}, problems {u.problems()}"


main(run)
