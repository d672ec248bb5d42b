"""An upgrade is rolled back by writing the earlier backup over the files. 0.4.0 (KVKEEP_RELEASED) then serves and takes new objects.
At the next upgrade the stale attribute makes every disk a copy. --control rolls back without the backup."""

from uprig import *

KEYS = names("key", 30)


def run(control):
    with Up() as u:
        u.start(old := os.environ["KVKEEP_RELEASED"])
        time.sleep(2)
        u.stop()
        sh("cp", "-a", u.dir, f"{u.root}/backup")
        u.start()
        with u.client() as c:
            for key in names("other", 100):
                fill(c, [key], 100)
                c.remove(key)
        u.stop()
        if not control:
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
