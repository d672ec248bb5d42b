"""Real vLLM servers of different tensor parallelism share state, each rank moving the heads that it holds."""

import re

import pytest
import vllm_models as models
from harness import Vllm, assert_same, together, tokens
from vllm_pair import FLAGS, assert_shares

from kvkeep.adapter.heads import Split


def serve(folder, options, model, ranks, *flags, **more):
    return Vllm(folder / f"{ranks}.log", options, *flags, "-tp", str(ranks), model=model, threads=1, **more)


@pytest.mark.parametrize("heads", [1, 2, 3, 8, 12, 32, 40])
def test_the_ranks_parts_hold_each_head_once(heads):
    for ranks in (ranks for ranks in range(1, 33) if not heads % ranks or not ranks % heads):
        splits = [Split.of(heads, ranks, rank) for rank in range(ranks)]
        count, replicas = splits[0].count, splits[0].replicas
        assert [part for split in splits[::replicas] for part in split.parts] == [*range(count)]
        assert all(split == splits[rank - rank % replicas] for rank, split in enumerate(splits))
        assert not heads % count and (ranks not in (2, 4, 8) or count == Split.of(heads, 1, 0).count)


class SwappedHeads:
    def swap_heads(self):
        """Wrong state, as a rank would load if it took its heads in another order."""
        from vllm.distributed.kv_transfer import get_kv_transfer_group

        for parts in get_kv_transfer_group()._worker._worker._parts.values():
            parts[:] = [part._replace(shard=other.shard) for part, other in zip(parts, parts[::-1], strict=True)]


def test_prefill_on_one_rank_serves_decode_on_four_and_back(tmp_path, cluster, named):
    """The model has two KV heads, so the four ranks hold each twice. It has sliding windows too."""
    model, before = models.gemma3(tmp_path / "model"), cluster.objects()
    flags = (*FLAGS, "--worker-extension-cls", f"{__name__}.SwappedHeads")
    with together(*(serve(tmp_path, named, model, ranks, *flags) for ranks in (1, 4))) as (one, four):
        assert_shares(one, four, 1024)
        saved = len(cluster.objects() - before)
        assert_shares(four, one, 1024, other := tokens(1, 1100))
        assert len(cluster.objects() - before) == 2 * saved == 2 * 3 * 8 * 2
        assert one.state() == four.state() == ("sharing", "none")
        assert len(set(re.findall(r"key space (\w{12})", one.log() + four.log()))) == 1

        expected = four.complete(other)
        one.post("/collective_rpc", method="swap_heads")
        one.post("/reset_prefix_cache")
        answer, loaded = one.ask(other)
        assert loaded == 1024
        with pytest.raises(AssertionError):
            assert_same(answer, expected)
