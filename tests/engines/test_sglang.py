"""The backend as SGLang's real factory makes it, on SGLang's real host memory pools."""

import contextlib
import dataclasses
from array import array
from unittest import mock

import pytest
import torch
from harness import wait_for
from settings_review import assert_reviewed, variables_left_out
from sglang.srt.arg_groups.arg_utils import record_fields
from sglang.srt.environ import EnvField, Envs
from sglang.srt.layers.linear import RowParallelLinear
from sglang.srt.lora.layers import BaseLayerWithLoRA
from sglang.srt.managers.cache_controller import HiCacheController
from sglang.srt.mem_cache.device_pool_info import MambaStateBufferInfo
from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorageConfig,
    HiCacheStorageExtraInfo,
    PoolHitPolicy,
    PoolTransfer,
)
from sglang.srt.mem_cache.memory_pool import MHATokenToKVPool, MLATokenToKVPool
from sglang.srt.mem_cache.pool_host.mamba import MambaPoolHost
from sglang.srt.mem_cache.pool_host.mha import MHATokenToKVPoolHost
from sglang.srt.mem_cache.pool_host.mla import MLATokenToKVPoolHost
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.mem_cache.storage import StorageBackendFactory
from sglang.srt.mem_cache.utils import get_storage_hash_str
from sglang.srt.server_args import ServerArgs

from kvkeep import Status
from kvkeep.adapter.identity import Unsupported
from kvkeep.adapter.tensors import digest_each
from kvkeep.sglang import untested
from kvkeep.sglang.heads import Rank, merge, pieces_of
from kvkeep.sglang.identity import describe_arguments, describe_rank, why_not_cached
from kvkeep.sglang.resending import Resending

KEYS = [f"{page:064x}" for page in range(4)]


def host_pool(layout="page_first", page=16, dtype=torch.bfloat16, mla=False, first_layer=0):
    common = {"size": 512, "page_size": page, "dtype": dtype, "layer_num": 3, "device": "cpu"}
    common["enable_memory_saver"] = False
    if mla:
        device, host = MLATokenToKVPool(kv_lora_rank=64, qk_rope_head_dim=16, **common), MLATokenToKVPoolHost
    else:
        device, host = MHATokenToKVPool(head_num=2, head_dim=64, **common), MHATokenToKVPoolHost
    info = device.get_device_pool_infos()[0].buffer_info
    layers = {"device_capacity_tokens": 512, "start_layer": first_layer, "end_layer": first_layer + 3}
    layers |= {"target_layer_num": 3} if mla else {}
    pool = host(info, 2.0, 0, page, layout, pin_memory=False, **layers)
    pool.kv_buffer.view(dtype).copy_(torch.randn(pool.kv_buffer.shape))
    return pool


def slots(pool, pages):
    return torch.cat([torch.arange(pool.page_size) + page * pool.page_size for page in pages])


def contents(pool, page):
    return pool.get_data_page(page * pool.page_size).clone()


@pytest.fixture
def make():
    made = []

    def make(options, pool=None, **changes):
        plugin = {"backend_name": "kvkeep", "module_path": "kvkeep.sglang", "class_name": "KvkeepStorage"}
        fields = {"tp_rank": 0, "tp_size": 2, "pp_rank": 0, "pp_size": 2, "attn_cp_rank": 0}
        fields |= {"attn_cp_size": 1, "is_mla_model": False, "enable_storage_metrics": False}
        fields |= {"is_page_first_layout": True, "model_name": "chat-dtype_bfloat16"}
        config = HiCacheStorageConfig(**fields | changes, extra_config=plugin | options)
        pool = pool or host_pool()
        made.append(StorageBackendFactory.create_backend("dynamic", config, pool))
        made[-1].register_mem_pool_host(pool)
        assert config.extra_config["interface_v1"]
        return made[-1]

    yield make
    for backend in made:
        backend.close()


@pytest.fixture
def named(options):
    return options | {"model_id": "chat@1"}


def fill(backend):
    assert backend.batch_set_v1(KEYS, slots(backend.mem_pool_host, range(4))) == [True] * 4


@pytest.mark.parametrize("status", [Status.BUSY, Status.UNAVAILABLE])
def test_pages_that_another_server_is_sending_are_no_gap(make, named, status):
    backend = make(named | {"keep": 600})
    backend._model.resending, pages = Resending(), slots(backend.mem_pool_host, range(2))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(backend._store.client, "save_prefix", lambda *args, **terms: [status] * 2)
        backend.batch_set_v1(KEYS[:2], pages)
    after = HiCacheStorageExtraInfo(prefix_keys=KEYS[:2])
    assert backend.batch_set_v1(KEYS[2:], pages, after) == [status is Status.BUSY] * 2


def test_no_option_makes_a_lookup_outlast_sglangs_patience(make, named, monkeypatch):
    fill(backend := make(named | {"lookup_timeout": 120}))
    origins, timeouts = backend._store.client.origins, []
    monkeypatch.setattr(
        backend._store.client, "origins", lambda keys, **how: timeouts.append(how["timeout"]) or origins(keys, **how)
    )
    assert backend.batch_exists(KEYS) == 4
    assert max(timeouts) <= 30


@pytest.mark.parametrize("mla", [False, True])
@pytest.mark.parametrize("layout", ["page_first", "layer_first", "page_first_direct"])
def test_pages_round_trip(make, named, layout, mla):
    source, target = host_pool(layout, mla=mla), host_pool(layout, mla=mla)
    writer = make(named, source, is_mla_model=mla)
    # MLA's ranks hold the same state, and only the first one saves it.
    reader = make(named, target, is_mla_model=mla, tp_rank=int(mla))
    assert writer.batch_set_v1(KEYS[:2], slots(source, [5, 1])) == [True, True]
    earlier = HiCacheStorageExtraInfo(prefix_keys=KEYS[:2])
    assert writer.batch_set_v1(KEYS[2:3], slots(source, [9]), earlier) == [True]
    assert reader.batch_exists(KEYS) == 3
    expected = {page: contents(target, page) for page in range(12)}
    expected |= {to: contents(source, page) for to, page in [(7, 5), (0, 1), (3, 9)]}
    assert reader.batch_get_v1(KEYS, slots(target, [7, 0, 3, 4])) == [True, True, True, False]
    for page, data in expected.items():
        assert torch.equal(contents(target, page), data)


def test_a_batch_is_saved_as_one_run(cluster, make, named):
    source, before = host_pool(), cluster.objects()
    earlier = HiCacheStorageExtraInfo(prefix_keys=["a", "b", "c"])
    assert make(named, source).batch_set_v1(KEYS, slots(source, [5, 1, 9, 2]), earlier) == [True] * 4
    assert sorted(place for _, place in cluster.objects() - before) == [0, 1, 2, 3]


def test_what_is_saved_is_kept_if_the_server_asks(cluster, make, named):
    options = named | {"keep": 60, "encrypt": False}
    fill(make(options))
    wait_for(lambda: cluster.kept_bytes(named["tenant"]) > 4 * 16_000, "the keep")
    assert make(options).batch_exists(KEYS) == 4


def test_the_name_of_every_page_covers_the_salt():
    def names(salt):
        return get_storage_hash_str(RadixKey(array("q", range(64)), cache_salt=salt), page_size=16)

    assert names("alice") == names("alice")
    assert len({*names(None), *names("alice"), *names("bob")}) == 3 * 4


def test_each_variation_misses(make, named):
    fill(make(named))
    for backend in [
        make(named | {"model_id": "chat@2"}),
        make(named | {"tenant": "other"}),
        make(named, tp_rank=1),
        make(named, tp_size=4),
        make(named, pp_rank=1),
        make(named, model_name="chat-dtype_float8_e5m2"),
        make(named, host_pool(dtype=torch.float16)),
        make(named, host_pool(layout="layer_first")),
        make(named, host_pool(page=32)),
    ]:
        assert backend.batch_exists(KEYS) == 0
    assert make(named).batch_exists(KEYS) == 4


def test_stages_of_one_rank_and_size_that_hold_other_layers_miss(make, named):
    fill(make(named, host_pool(first_layer=2), pp_rank=1, pp_size=3))
    assert make(named, host_pool(first_layer=4), pp_rank=1, pp_size=3).batch_exists(KEYS) == 0
    assert make(named, host_pool(first_layer=2), pp_rank=1, pp_size=3).batch_exists(KEYS) == 4


def test_a_prefix_ends_only_where_every_pool_has_its_part(make, named):
    backend = make(named)
    for name in "swa", "indexer":
        backend.register_mem_host_pool_v2(host_pool(), name)
    keys = [f"{page:064x}" for page in range(8)]
    assert all(backend.batch_set_v1(keys[:7], slots(backend.mem_pool_host, range(7))))
    window = PoolTransfer("swa", keys=["a placeholder"] * 2, hit_policy=PoolHitPolicy.TRAILING_PAGES)

    def save(name, pages):
        transfer = PoolTransfer(name, slots(backend.mem_pool_host, pages), keys=[keys[page] for page in pages])
        assert backend.batch_set_v2([transfer]) == {name: [True] * len(pages)}

    def lengths(*transfers):
        result = backend.batch_exists_v2(keys, transfers)
        assert result.kv_hit_pages == max(result.restorable_prefix_pages, default=0)
        return result.restorable_prefix_pages

    assert lengths(window) == []
    save("swa", [1, 2, 4, 5, 7])
    assert lengths(window) == [3, 6]
    save("indexer", [0, 1, 2, 3, 5])
    assert lengths(window, PoolTransfer("indexer")) == [3]


def test_beside_mla_each_rank_keeps_its_own_mamba_states_and_draft_heads(make, named):
    def rank(number):
        backend = make(named, host_pool(mla=True), is_mla_model=True, tp_rank=number)
        states = MambaStateBufferInfo(temporal=torch.zeros(3, 9, 2, 8, 8), conv=(torch.zeros(3, 9, 16, 3),))
        mamba = MambaPoolHost(states, 2.0, 0, device_capacity=8, pin_memory=False, layout="page_first")
        for buffer in mamba.temporal_buffer, *mamba.conv_buffer:
            buffer.normal_()
        pools = {"mamba": mamba, "draft": host_pool(), "indexer": host_pool(mla=True)}
        for name, pool in pools.items():
            backend.register_mem_host_pool_v2(pool, name)
        return backend, pools

    def transfers(pools, page):
        return [PoolTransfer(name, slots(pool, [page]), keys=KEYS[:1]) for name, pool in pools.items()]

    (writer, source), (twin, target), (other, elsewhere) = rank(0), rank(0), rank(1)
    assert writer.batch_set_v2(transfers(source, 5)) == twin.batch_get_v2(transfers(target, 2))
    for name in source:
        assert torch.equal(contents(target[name], 2), contents(source[name], 5))
    assert other.batch_get_v2(transfers(elsewhere, 2)) == {"mamba": [False], "draft": [False], "indexer": [True]}
    source["mamba"].temporal_buffer[3].flatten()[0] = source["mamba"].conv_buffer[-1][4].flatten()[-1] = torch.nan
    for page in 3, 4:
        assert writer.batch_set_v2(transfers(source, page)) == {"mamba": [False], "draft": [True], "indexer": [True]}


@pytest.mark.parametrize("mla", [False, True])
@pytest.mark.parametrize("layout", ["page_first", "layer_first", "page_first_direct"])
def test_no_page_is_saved_from_the_first_that_holds_a_nan(make, named, layout, mla):
    backend = make(named, pool := host_pool(layout, dtype=torch.float16, mla=mla), is_mla_model=mla)
    (page := contents(pool, 2))[-1] = torch.nan
    pool.set_from_flat_data_page(2 * pool.page_size, page)
    assert backend.batch_set_v1(KEYS, slots(pool, [2, 0, 1, 3])) == [False] * 4
    assert backend.batch_set_v1(KEYS, slots(pool, range(4))) == [True, True, False, False]
    assert backend.batch_exists(KEYS) == 2


@pytest.mark.parametrize("mla", [False, True])
@pytest.mark.parametrize("dtype", [torch.float8_e4m3fn, torch.float8_e5m2])
def test_a_nan_is_seen_in_a_kv_cache_of_8_bits(make, named, dtype, mla):
    (backend := make(named))._kv_type = dtype
    backend.register_mem_pool_host(pool := host_pool(dtype=dtype, mla=mla))
    (page := contents(pool, 1)).view(dtype)[-1] = torch.nan
    pool.set_from_flat_data_page(pool.page_size, page)
    assert backend.batch_set_v1(KEYS, slots(pool, range(4))) == [True, False, False, False]


def test_clear_hides_pages_from_this_server_only(make, named):
    backend = make(named)
    fill(backend)
    backend.clear()
    assert (backend.batch_exists(KEYS), make(named).batch_exists(KEYS)) == (0, 4)


def test_a_failed_load_logs_no_whole_hash(make, named, caplog):
    controller = mock.Mock(storage_backend=(backend := make(named)))
    assert (
        HiCacheController._page_get_zero_copy(controller, mock.Mock(), KEYS, slots(backend.mem_pool_host, range(4)))
        == 0
    )
    assert f"failed to retrieve page {KEYS[0][:12]}." in caplog.text


def test_nothing_raises_into_the_engine(make, named, dead_options, internal_errors):
    backend = make(dead_options | {"model_id": "chat@1"})
    indices = slots(backend.mem_pool_host, range(4))
    assert backend.batch_exists(KEYS) == 0
    assert backend.batch_set_v1(KEYS, indices) == [False] * 4
    assert backend.batch_get_v1(KEYS, indices) == [False] * 4
    assert make(named).batch_get_v1(KEYS, indices[:-1]) == [False] * 4
    assert "token slots" in internal_errors.pop()


def test_refuses_what_it_cannot_cache(make, options, named):
    with pytest.raises(Unsupported, match="model_id"):
        make(options)
    with pytest.raises(Unsupported, match="can't address the pages"):
        make(named).register_mem_host_pool_v2(object(), "unknown")


def test_another_release_can_be_tried(make, named, monkeypatch):
    fill(make(named))
    monkeypatch.setattr(untested, "RELEASE", dataclasses.replace(untested.RELEASE, version="1.0.3"))
    assert make(named).batch_exists(KEYS) == 0
    assert make(named | {"try_release": "1.0.3"}).batch_exists(KEYS) == len(KEYS)


@pytest.mark.parametrize("place", ["shorten_hashes", "Residency", "Store.announce", "Pool"])
def test_a_bug_in_the_set_up_costs_only_the_cache(make, named, internal_errors, place):
    fill(make(named))
    with mock.patch(f"kvkeep.sglang.storage.{place}", side_effect=KeyError("a bug")):
        backend = make(named)
    assert backend.batch_exists(KEYS) == 0
    assert backend.batch_get_v1(KEYS, slots(backend.mem_pool_host, range(4))) == [False] * 4
    assert "RUNNING WITHOUT THE CACHE" in internal_errors.pop()


@pytest.mark.parametrize(
    ("arguments", "quantization", "kv_type", "are_cached"),
    [
        ({"hicache_mamba_dtype": "auto"}, None, torch.bfloat16, [True, True]),
        ({"hicache_mamba_dtype": "int8"}, None, torch.bfloat16, [False, False]),
        ({}, "fp8", torch.bfloat16, [False, True]),
        ({}, None, torch.float8_e4m3fn, [False, True]),
    ],
)
def test_lossy_states_are_never_cached_and_quantised_ones_only_as_an_experiment(
    arguments, quantization, kv_type, are_cached
):
    runner = mock.Mock(model_config=mock.Mock(quantization=quantization), kv_cache_dtype=kv_type)
    with mock.patch("kvkeep.sglang.identity.get_context") as context:
        context().resolved_server_args_dict.return_value = arguments
        assert [why_not_cached(runner, is_experimental) is None for is_experimental in (False, True)] == are_cached


def test_activation_monitors_need_a_name():
    arguments = {"activation_monitors": [{"name": "probe", "factory": "probes:make"}]}
    assert [bool(describe_arguments(arguments, has_draft=False, named=it).unknown) for it in (False, True)] == [1, 0]


def test_the_messages_that_count_as_harmless_exist():
    from sglang.srt.managers import io_struct

    from kvkeep.sglang.server import _HARMLESS

    assert set(vars(io_struct)) >= _HARMLESS


def test_each_argument_and_variable_is_in_the_key_or_reviewed():
    def key(**arguments):
        return describe_arguments(arguments, has_draft=True).digest("test")

    arguments = [field.name for field in record_fields(ServerArgs)]
    variables = [name for name, field in vars(Envs).items() if isinstance(field, EnvField)]
    assert min(len(arguments), len(variables)) > 500
    left_out = [name for name in [*arguments, "added_by_a_new_release"] if key(**{name: 1}) == key(**{name: 2})]
    assert_reviewed("sglang", [*left_out, *variables_left_out([*variables, "SGLANG_ADDED_BY_A_NEW_RELEASE"], key)])


def test_a_patch_in_any_of_the_engines_files_counts():
    def key(factor, named=True):
        with mock.patch("kvkeep.sglang.identity.get_context") as context, contextlib.ExitStack() as patches:
            context().resolved_server_args_dict.return_value = {}
            if factor:
                scaled = torch.no_grad()(lambda self, layer: self.k_buffer[layer] * factor)
                patches.enter_context(mock.patch.object(MHATokenToKVPool, "get_key_buffer", scaled))
            return describe_rank([], named=named)

    assert key(None) == key(None) != key(2) == key(2) != key(3)
    assert key(None, named=False) == key(None, named=False) != key(2, named=False) != key(2, named=False)


def merged_digests(whole, ranks, name="w13_weight", order=None):
    """`whole` joins two tensors along its second dimension, and each rank has its share of both."""
    shares = [
        torch.cat(halves, 1) for halves in zip(*(half.chunk(ranks, 1) for half in whole.chunk(2, 1)), strict=True)
    ]
    tensors = [{f"experts.{name}": shares[share], "norm.weight": torch.ones(4)} for share in order or range(ranks)]
    return merge([digest_each(pieces_of(torch.nn.Module(), it, Rank(n, ranks, 1))) for n, it in enumerate(tensors)])


def test_the_ranks_weights_have_one_digest_at_any_parallelism_and_only_if_they_are_equal():
    whole = torch.randn(2, 128, 4)
    expected = merged_digests(whole, 1)
    assert expected and [merged_digests(whole, ranks) for ranks in (2, 4, 8)] == [expected] * 3
    assert merged_digests(whole, 2, order=[1, 0]) not in (expected, None)
    assert merged_digests(whole, 2, name="shared_out_in_an_unknown_way") is None
    for row in range(0, 128, 7):
        (changed := whole.clone())[1, row, 3] += 1
        assert merged_digests(changed, 4) not in (expected, None)


@pytest.mark.parametrize(("ranks", "has_lora"), [(2, True), (3, False), (6, True)])
def test_a_layers_digests_merge_behind_lora_and_over_three_ranks(ranks, has_lora):
    """B2670: SGLang's wrapper for LoRA holds its layer's weight too."""

    def merged(whole, ranks):
        digests = []
        for number, share in enumerate(whole.chunk(ranks, dim=1)):
            torch.nn.Module.__init__(layer := object.__new__(RowParallelLinear))
            layer.input_size, layer.input_size_per_partition = whole.shape[1], share.shape[1]
            layer.weight = torch.nn.Parameter(share)
            model = torch.nn.Sequential(BaseLayerWithLoRA(layer, None) if has_lora else layer)
            digests.append(digest_each(pieces_of(model, model.state_dict(), Rank(number, ranks, 1))))
        return merge(digests)

    expected = merged(whole := torch.randn(4, 576), 1)
    assert merged(whole, ranks) == expected
    whole[-1, -1] += 1
    assert merged(whole, ranks) not in (expected, None)
