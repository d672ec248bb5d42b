"""`up --nodes 1` goes from cce27b73 (KVKEEP_RELEASED) to this build and back. The old `up` does not start the second witness. --control has 2 nodes."""

from uprig import *

KEYS = names("key", 30)


def run(control):
    with Up(1 + control) as u:
        u.start(old := os.environ["KVKEEP_RELEASED"])
        with u.client() as c:
            fill(c, KEYS, SIZE)
        u.stop()
        u.start()
        time.sleep(4)
        waits = []
        for _ in range(2):
            u.stop()
            u.start(old)
            began = now()
            while u.gets(KEYS) != {"HIT": 30} and now() < began + 25:
                time.sleep(0.3)
            waits.append(round(now() - began, 1))
            time.sleep(2)
        return max(waits) > 5, f"seconds until hits, at two starts: {waits}, problems {u.problems()}"


main(run)
