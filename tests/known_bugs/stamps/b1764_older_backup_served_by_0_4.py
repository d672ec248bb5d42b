"""B1764: an upgrade is rolled back by writing a backup from several starts earlier over the files, and 0.4.0 (KVKEEP_RELEASED) serves it.
At the next upgrade every disk counts as a copy, so an operator is needed. --control takes the backup just before the upgrade."""

from uprig import *

KEYS = names("key", 30)


def run(control):
    with Up() as u:
        u.start(old := os.environ["KVKEEP_RELEASED"])
        time.sleep(2)
        u.stop()
        sh("cp", "-a", u.dir, f"{u.root}/backup")
        for _ in range(0 if control else 3):
            u.start(old)
            u.stop()
        u.start()
        with u.client() as c:
            for key in names("other", 100):
                fill(c, [key], 100)
                c.remove(key)
        u.stop()
        u.put_back(f"{u.root}/backup")
        u.start(old)
        with u.client() as c:
            fill(c, KEYS, SIZE)
        assert u.gets(KEYS) == {"HIT": 30}
        u.stop()
        u.start()
        time.sleep(13)
        got = u.gets(KEYS)
        return got != {"HIT": 30}, f"keys saved after the rollback give {got}, problems {u.problems()}"


main(run)
