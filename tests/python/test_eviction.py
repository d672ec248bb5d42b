"""What a full cache leaves of prompts."""

import os
import random

from rig import wait_for

from kvkeep import Status

# Neighbours differ in size, so that they are not packed.
BLOCKS = [os.urandom(20_000 - at % 2) for at in range(120)]


def behind_gaps(cache, prompts):
    return sum(sum(cache.exists(keys)) - cache.match_prefix(keys) for keys in prompts)


def test_full_disks_leave_no_block_behind_a_gap(start):
    cluster = start(nodes=8, disk_size="4MiB")
    cache, draw = cluster.client(), random.Random(1)
    talks, ended, loaded, asked = [[] for _ in range(40)], [], 0, 0
    for turn in range(600):
        keys = draw.choice(talks)
        if len(keys) == len(BLOCKS):
            ended.append(keys.copy())
            keys.clear()
        buffers = [bytearray(len(block)) for block in BLOCKS[: len(keys)]]
        count = cache.load_prefix(keys, buffers) if keys else 0
        assert buffers[:count] == BLOCKS[:count]
        loaded, asked = loaded + count, asked + len(keys)
        keys += [f"{turn}-{at}" for at in range(12)]
        cache.save_prefix(keys, BLOCKS[count : len(keys)])
    assert cluster.status()["totals"]["evicted"] > 0 and loaded > asked / 2
    # An eviction may commit between the two looks.
    wait_for(lambda: behind_gaps(cache, [keys for keys in talks + ended if keys]) == 0, "every block to be in reach")


def test_a_step_after_an_evicted_one_is_declined_and_a_window_with_no_head_is_saved(start):
    cache = start(nodes=2, disk_size="4MiB").client()
    keys, window = [f"step-{at}" for at in range(30)], [f"window-{at}" for at in range(30)]
    assert set(cache.save_prefix(keys[:10], BLOCKS[:10])) == {Status.SAVED}

    def is_evicted_by_a_flood():
        others = [os.urandom(8) for _ in range(10)]
        cache.put_many(others, BLOCKS[:10])
        assert cache.get(others[0]) in (None, BLOCKS[0])
        return cache.match_prefix(keys) < 10

    wait_for(is_evicted_by_a_flood, "the first step's eviction")
    assert set(cache.save_prefix(keys[:20], BLOCKS[10:20])) == {Status.DECLINED}
    assert set(cache.save_prefix(keys, BLOCKS[20:30])) == {Status.DECLINED}
    assert set(cache.save_prefix(keys, BLOCKS[:30])) <= {Status.SAVED, Status.EXISTS}
    assert cache.match_prefix(keys) == 30
    assert set(cache.save_prefix(window, BLOCKS[20:30])) == {Status.SAVED}
    assert cache.load_prefix(window[20:], [bytearray(len(block)) for block in BLOCKS[20:30]]) == 10
