"""Large blocks, which are read in ranges from all of their copies."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import MIB, foreign_bytes, marked, value

from kvkeep import Origin, Status

SIZE = 21 * MIB + 77


@pytest.mark.parametrize("encrypt", [False, True])
def test_a_block_is_put_together_from_two_copies_when_one_stalls_and_is_then_cached_whole(start, folder, encrypt):
    cluster = start(nodes=2)
    proxy, body = cluster.proxy(cluster.nodes[0]), value("block", SIZE)
    assert cluster.client(encrypt=encrypt).put("block", body, copies=2) is Status.SAVED
    reader = cluster.client(encrypt=encrypt, local_cache=folder, local_cache_size="64MiB")
    for origin in Origin.NODE, Origin.LOCAL:
        buffer = marked(SIZE)
        pieces = [memoryview(buffer)[: 3 * MIB + 1], memoryview(buffer)[3 * MIB + 1 :]]
        with proxy.hold("replies", after=MIB):
            assert reader.open_load(["block"]).read(0, [pieces]) == [origin]
        assert buffer == body
        assert reader.exists_locally(["block"]) == [True]


def test_a_block_whose_only_node_dies_midway_is_no_hit(start):
    cluster = start(nodes=1)
    proxy, body, buffer = cluster.proxy(cluster.nodes[0]), value("block", SIZE), marked(SIZE)
    assert cluster.client().put("block", body) is Status.SAVED
    with ThreadPoolExecutor(1) as pool, proxy.hold("replies", after=5 * MIB) as hold:
        loaded = pool.submit(cluster.client(streams=1).load_prefix, ["block"], [buffer])
        hold.wait()
        cluster.nodes[0].kill()
        assert loaded.result() == 0
    assert buffer != marked(SIZE)
    assert not foreign_bytes(buffer, body)
