"""Pages to and from a real cluster: on the CPU, through lanes on modelled streams, and with --gpu on a GPU.

Every test compares all the bytes of the pool, those that no transfer should touch included.
"""

import contextlib
import itertools
import signal
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

import modelled_cuda
import pytest
import torch
from harness import PATIENT, wait_for
from watched_cluster import WatchedCluster

from kvkeep.adapter import staging
from kvkeep.adapter.identity import Keyspace
from kvkeep.adapter.pages import DISCARD, HostMover, Pages, stack_layers
from kvkeep.adapter.store import Settings, Store

GPU = pytest.param("cuda", marks=pytest.mark.gpu)
on_gpu = pytest.mark.parametrize("site", [GPU], indirect=True)
in_lanes = pytest.mark.parametrize("site", ["modelled", GPU], indirect=True)

PAGES, OBJECTS = 96, 40
REAL_SIZES = {name: getattr(staging, name) for name in ("_LOAD_BATCH_BYTES", "_SAVE_BATCH_BYTES", "_GPU_BUFFER_BYTES")}
#: Two scattered pages each. 16 pages belong to no object.
SAVED = [[95 - 2 * n, 2 * n] for n in range(OBJECTS)]
LOADED = [[(7 * n) % 48, 48 + (11 * n) % 48] for n in range(OBJECTS)]


def paged(order, dtype=torch.bfloat16, heads=2, width=64, split=1, padding=0):
    """vLLM's pool: one buffer, with `order` naming its axes. A kernel may see a block as `split` smaller ones."""
    sizes = {"L": 3, "B": PAGES * split, "H": heads, "N": 16 // split, "C": width + padding}

    def layers(raw):
        shape = [sizes[axis] for axis in order]
        pool = raw.view(dtype)[: torch.Size(shape).numel()].view(shape)
        return list(pool.permute([order.index(axis) for axis in "LBHNC"])[..., :width])

    return lambda raw: stack_layers(layers(raw), PAGES)


def uneven_layers(raw):
    layers = raw.view(torch.float16).view(-1, PAGES, 2, 16, 64)
    return stack_layers([layers[0], layers[3], layers[1], layers[3]], PAGES)


def token_major(raw):
    """SGLang's pool: keys and values of each layer apart, as (tokens, heads, head size)."""
    return [part.unflatten(0, (PAGES, 16)) for part in raw.view(torch.bfloat16).view(-1, PAGES * 16, 2, 64)]


def odd_sizes(raw):
    return [raw[: PAGES * 3].view(PAGES, 3), raw[1024:][: PAGES * 512].view(torch.bfloat16).view(PAGES, 256)]


def large_and_mixed(order):
    """1.5 MiB pages of three types and shapes. `order` is that of the first tensor's layers and blocks in memory."""

    def tensors(raw):
        wide, narrow, small = raw.split([PAGES << 20, PAGES << 19, PAGES * 24])
        wide = wide.view(torch.bfloat16)
        wide = wide.view(PAGES, 4, 128, 1024) if order == "BL" else wide.view(4, PAGES, 128, 1024).transpose(0, 1)
        return [wide, narrow.view(torch.float8_e4m3fn).view(PAGES, 512, 1024), small.view(PAGES, 24)]

    return tensors, PAGES * ((3 << 19) + 24)


LAYOUTS = {order: paged(order) for order in ("LBHNC", "LBNHC", "LHBNC", "BLHNC", "BLNHC", "BHLNC")} | {
    "fp8": paged("LBNHC", torch.float8_e4m3fn),
    "fp8-mla": paged("LBHNC", torch.uint8, heads=1, width=328),
    "split-blocks": paged("LBNHC", split=2),
    "padded": paged("LBHNC", padding=3),
    "uneven-layers": uneven_layers,
    "token-major": token_major,
    "odd-sizes": odd_sizes,
}


class Pool:
    """Random bytes, and an engine's view of them."""

    def __init__(self, device, layout=LAYOUTS["LBNHC"], size=PAGES * 16384):
        self.raw = torch.randint(256, (size,), dtype=torch.uint8, device=device)
        self.layout = layout
        self.pages = Pages(layout(self.raw))

    def views(self, raw=None):
        return [tensor.view(torch.uint8) for tensor in self.layout(self.raw if raw is None else raw)]

    def after_loading(self, source, count=OBJECTS, objects=LOADED):
        """What the bytes should become, worked out page by page."""
        expected = self.raw.clone()
        for to, origin in zip(self.views(expected), source.views(), strict=True):
            for page, saved in zip(itertools.chain(*objects[:count]), itertools.chain(*SAVED), strict=False):
                if page != DISCARD:
                    to[page] = origin[saved]
        return expected


class Site:
    """A mover for each size of object, and a pool that is ready to be saved."""

    def __init__(self, options, kind):
        settings = Settings.parse(options)
        self.store, self.client = Store(settings), settings.connect()
        self.device = torch.device("cuda" if kind == "cuda" else "cpu")
        self._make = staging.mover_for if kind == "cpu" else staging.StagedMover
        self._movers = {}
        self.keys = self.new_keys()
        self.source, self.target = Pool(self.device), Pool(self.device)
        self.mover(self.source)

    def new_keys(self):
        return Keyspace().narrow(run=uuid.uuid4().hex).chain(range(OBJECTS), 1)

    def mover(self, pool):
        if (size := 2 * pool.pages.page_bytes) not in self._movers:
            self._movers[size] = self._make(self.store, self.device, size)
        return self._movers[size]

    def save(self, pool=None, objects=SAVED, **how):
        return self._move("save", pool or self.source, objects, **how)

    def load(self, pool=None, objects=LOADED, **how):
        return self._move("load", pool or self.target, objects, **how)

    def _move(self, call, pool, objects, keys=None, after=None, seconds=60):
        after = after or pool.pages.written()
        keys = (keys or self.keys)[: len(objects)]
        return getattr(self.mover(pool), call)(keys, pool.pages, objects, after, time.monotonic() + seconds)

    def close(self):
        for part in (*self._movers.values(), self.store, self.client):
            part.close()


def use_sizes(monkeypatch, sizes):
    for name, size in sizes.items():
        monkeypatch.setattr(staging, name, size)


@pytest.fixture(params=["cpu", "modelled", GPU])
def site(options, request, monkeypatch):
    # Two objects to a batch and one to a GPU buffer, so that each is used several times.
    use_sizes(monkeypatch, dict(zip(REAL_SIZES, (64 << 10, 64 << 10, 32 << 10), strict=True)))
    if request.param == "modelled":
        modelled_cuda.install(monkeypatch)
    site = Site(options, request.param)
    yield site
    site.close()


@pytest.mark.parametrize("layout", LAYOUTS)
def test_pages_round_trip(site, layout):
    source, target = Pool(site.device, LAYOUTS[layout]), Pool(site.device, LAYOUTS[layout])
    objects = [[DISCARD, LOADED[0][1]], *LOADED[1:]]
    expected, unchanged = target.after_loading(source, objects=objects), source.raw.clone()
    assert site.save(source) == OBJECTS
    assert site.load(target, objects) == OBJECTS
    assert torch.equal(target.raw, expected)
    assert torch.equal(source.raw, unchanged)

    # An object's bytes are the same from any device.
    for key, pages in zip(site.keys, SAVED, strict=True):
        stored = torch.cat([view[page].flatten() for page in pages for view in source.views()])
        assert site.client.get(key) == stored.cpu().numpy().tobytes()


def assert_loaded_prefix(site, before, count):
    """Past the prefix, a byte is as it was, or is the right one."""
    got, target = site.target.raw.clone(), site.target
    target.raw.copy_(before)
    least, most = target.after_loading(site.source, count), target.after_loading(site.source)
    assert ((got == least) | (got == most)).all()


def assert_stops_at_a_hole(site):
    """The missing object's pages are untouched, and a later page is either untouched or whole."""
    site.client.remove(site.keys[25])
    target = site.target
    before, whole = target.raw.clone(), target.after_loading(site.source)
    assert site.load() == 25

    def same(page, raw):
        return all(torch.equal(a[page], b[page]) for a, b in zip(target.views(), target.views(raw), strict=True))

    assert all(same(page, before) for page in LOADED[25])
    assert all(same(page, before) or same(page, whole) for page in range(PAGES))
    assert_loaded_prefix(site, before, 25)


@pytest.mark.parametrize("layout", ["LBNHC", "uneven-layers"])
def test_a_load_stops_at_a_hole(site, layout):
    site.source, site.target = Pool(site.device, LAYOUTS[layout]), Pool(site.device, LAYOUTS[layout])
    assert site.save() == OBJECTS
    assert_stops_at_a_hole(site)


def test_large_pages_cross_layouts_in_batches_of_the_real_size(site, monkeypatch):
    use_sizes(monkeypatch, REAL_SIZES)
    site.source, site.target = Pool(site.device, *large_and_mixed("LB")), Pool(site.device, *large_and_mixed("BL"))
    objects = [[DISCARD, LOADED[0][1]], *LOADED[1:]]
    before, expected = site.target.raw.clone(), site.target.after_loading(site.source, objects=objects)
    assert site.save() == OBJECTS
    assert site.load(objects=objects) == OBJECTS
    assert torch.equal(site.target.raw, expected)
    site.target.raw.copy_(before)
    assert_stops_at_a_hole(site)
    site.client.remove_many(site.keys)


@pytest.mark.parametrize("order", ["BHNC", "BNHC", "HBNC"])
def test_layers_with_storage_of_their_own_take_one_kernel(site, order):
    def pool():
        sizes = {"B": PAGES, "H": 2, "N": 16, "C": 64}
        storages = [torch.randn([sizes[axis] for axis in order], device=site.device).bfloat16() for _ in range(5)]
        layers = [storage.permute([order.index(axis) for axis in "BHNC"]) for storage in storages]
        return SimpleNamespace(layers=layers, pages=Pages(stack_layers(layers, PAGES)))

    source, target = pool(), pool()
    expected = [layer.clone() for layer in target.layers]
    for layer, origin in zip(expected, source.layers, strict=True):
        layer[torch.tensor(LOADED)] = origin[torch.tensor(SAVED)]
    assert site.save(source) == site.load(target) == OBJECTS
    assert all(map(torch.equal, target.layers, expected))
    staged = torch.empty(target.pages.page_bytes, dtype=torch.uint8, device=site.device)
    assert (len(target.pages.tensors), len(list(target.pages.selections([0], staged)))) == (5, 1)


@in_lanes
def test_the_lanes_take_48_mib_of_the_gpu(site, monkeypatch):
    """vLLM leaves as little as 1 GiB free, and needs most of that itself."""
    use_sizes(monkeypatch, REAL_SIZES)
    empty, on_gpu = torch.empty, []

    def counting(size, **options):
        on_gpu.append(0 if options.get("pin_memory") else size)
        return empty(size, **options)

    monkeypatch.setattr(torch, "empty", counting)
    staging.StagedMover(site.store, site.device, 16 << 20).close()
    assert sum(on_gpu) == 48 << 20


def test_the_lanes_touch_no_other_gpu(options, monkeypatch):
    contexts = modelled_cuda.install(monkeypatch)
    with closing(Site(options, "modelled")) as site:
        assert site.save() == site.load() == OBJECTS
    assert contexts == {str(site.device)}


def test_a_prefix_costs_the_masters_one_lookup_and_a_reserve_for_each_save_batch(tmp_path, monkeypatch):
    """At a 512th of the real sizes, the prefix is 20 batches of a load."""
    use_sizes(monkeypatch, {name: size // 512 for name, size in REAL_SIZES.items()})
    modelled_cuda.install(monkeypatch)
    with WatchedCluster(tmp_path) as cluster:
        for more in {}, {"local_cache": str(tmp_path / "local"), "local_cache_size": "8MiB"}:
            with closing(Site({"masters": cluster.masters, **PATIENT, **more}, "modelled")) as site:
                cluster.requests.clear()
                assert site.save() == site.load() == OBJECTS
                assert (cluster.requests["lookup"], cluster.requests["reserve"]) == (1, 2)
                # A commit waits a while for the rest of its batch, and a busy machine may take longer.
                assert cluster.requests["commit"] < 20


def test_an_object_of_another_size_is_a_miss(site, internal_errors):
    assert site.save() == OBJECTS
    site.client.remove(site.keys[30])
    site.client.put(site.keys[30], b"short")
    before = site.target.raw.clone()
    loaded = site.load()
    assert loaded <= 30
    assert_loaded_prefix(site, before, loaded)
    assert internal_errors
    internal_errors.clear()


def test_a_page_out_of_range_is_a_miss(site, internal_errors):
    assert site.save() == OBJECTS
    before = site.target.raw.clone()
    assert site.load(objects=[*LOADED[:-1], [0, PAGES]]) == 0
    assert torch.equal(site.target.raw, before)
    assert internal_errors
    internal_errors.clear()


def test_a_frozen_node_ends_a_load_with_its_prefix(site, cluster):
    assert site.save() == OBJECTS
    node = cluster.status()["namespaces"][0]["address"]
    before = site.target.raw.clone()
    cluster.signal(node, signal.SIGSTOP)
    try:
        loaded = site.load(seconds=0.3)
    finally:
        cluster.signal(node, signal.SIGCONT)
    assert_loaded_prefix(site, before, loaded)
    wait_for(lambda: site.load() == OBJECTS, "a whole load")
    assert_loaded_prefix(site, before, OBJECTS)


def test_calls_at_once_do_not_mix(site):
    def round_trips(_):
        for _ in range(3):
            keys, source, target = site.new_keys(), Pool(site.device), Pool(site.device)
            expected = target.after_loading(source)
            assert site.save(source, keys=keys) == OBJECTS
            assert site.load(target, keys=keys) == OBJECTS
            assert torch.equal(target.raw, expected)

    with ThreadPoolExecutor(6) as threads:
        list(threads.map(round_trips, range(6)))


@in_lanes
def test_a_short_load_passes_a_long_one(site, monkeypatch):
    passed, batches = threading.Event(), []

    def slow_until_passed(keys, first, buffers):
        batches.append(keys[0])
        if keys[0] == b"short":
            passed.set()
        return 0 if passed.wait(0.1) else len(buffers)

    monkeypatch.setattr(site.store, "open_load", lambda keys, deadline, size: contextlib.nullcontext(keys))
    monkeypatch.setattr(site.store, "read", slow_until_passed)
    with ThreadPoolExecutor(1) as thread:
        thread.submit(site.load, objects=LOADED * 100, keys=[b"long"] * 100 * OBJECTS)
        wait_for(lambda: len(batches) > 50, "the long load to be under way")
        site.load(objects=LOADED[:1], keys=[b"short"])
    assert batches.index(b"short") < 1000


@in_lanes
def test_an_interrupted_load_has_stopped_when_it_raises(site, monkeypatch):
    assert site.save() == OBJECTS
    read, running = site.store.read, []

    def interrupt_once(prefix, first, buffers):
        running.append(first)
        if first == 0:
            time.sleep(0.2)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
        time.sleep(0.5)
        running.remove(first)
        return read(prefix, first, buffers)

    monkeypatch.setattr(site.store, "read", interrupt_once)
    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            site.load()
    finally:
        signal.signal(signal.SIGINT, previous)
    assert not running
    before = site.target.raw.clone()
    site.mover(site.target).close()
    assert torch.equal(site.target.raw, before)


# The order of streams. The engine's stream is held up by a kernel that only waits.


@pytest.fixture
def engine(site):
    """Runs the test on a stream other than the default, as engines do, with every kernel already loaded.

    Loading a kernel waits for the whole GPU, which would hide a missing wait.
    """
    keys, scratch = site.new_keys(), Pool(site.device)
    assert site.save(keys=keys) == site.load(scratch, keys=keys) == OBJECTS
    scratch.raw.add_(1).zero_()
    torch.cuda._sleep(1)
    torch.cuda.synchronize()
    with torch.cuda.stream(stream := torch.cuda.Stream()):
        yield stream
    torch.cuda.synchronize()


def stall(seconds=0.5):
    torch.cuda._sleep(int(seconds * 2e9))


def seen_now(pool):
    """The bytes as a stream that waits for nothing finds them."""
    with torch.cuda.stream(torch.cuda.Stream()):
        return pool.raw.to("cpu", copy=True)


@pytest.mark.parametrize(
    ("site", "launch"),
    [("modelled", "eager"), *(pytest.param("cuda", launch, marks=GPU.marks) for launch in ("eager", "graph"))],
    indirect=["site"],
)
def test_a_save_follows_the_step_that_fills_its_pages(site, engine, launch):
    def step():
        stall()
        site.source.raw.add_(1)

    if launch == "graph":
        with torch.cuda.graph(graph := torch.cuda.CUDAGraph()):
            step()
    (graph.replay if launch == "graph" else step)()
    assert site.save() == OBJECTS
    expected = site.target.after_loading(site.source)
    assert site.load() == OBJECTS
    assert torch.equal(site.target.raw, expected)


@in_lanes
def test_a_load_follows_the_last_owner_of_its_pages_and_has_landed_when_it_returns(site, engine):
    """The stall also leaves every lane with a copy in flight while more batches wait for it."""
    assert site.save() == OBJECTS
    site.target.raw.zero_()
    expected = site.target.after_loading(site.source).cpu()
    stall()
    site.target.raw.zero_()
    assert site.load() == OBJECTS
    assert torch.equal(seen_now(site.target), expected)
    assert torch.equal(site.target.raw.to("cpu", copy=True), expected)


@in_lanes
def test_transfers_do_not_wait_for_later_steps(site, engine):
    expected = site.target.after_loading(site.source).cpu()
    after = site.source.pages.written()
    released = threading.Event()
    if site.device.type == "cuda":
        stall(5)
    else:
        engine.queue(lambda: released.wait(60))
    assert site.save(after=after) == site.load(after=after) == OBJECTS
    seen = seen_now(site.target)
    assert not engine.query()
    released.set()
    assert torch.equal(seen, expected)


@in_lanes
@pytest.mark.parametrize("ending", ["deadline", "exception"])
def test_a_load_that_ends_early_leaves_no_copy_in_flight(site, engine, ending, monkeypatch, internal_errors):
    assert site.save() == OBJECTS
    selections = Pages.selections

    def fail_after_queueing(*arguments):
        yield from selections(*arguments)
        raise MemoryError

    before = site.target.raw.clone()
    with monkeypatch.context() as patch:
        if ending == "exception":
            patch.setattr(Pages, "selections", fail_after_queueing)
        stall(1)
        loaded = site.load(seconds=0.3 if ending == "deadline" else 60)
    at_return = seen_now(site.target)
    assert loaded == 0 or ending == "deadline"
    torch.cuda.synchronize()
    assert torch.equal(site.target.raw.to("cpu", copy=True), at_return)
    assert_loaded_prefix(site, before, loaded)
    assert site.load() == OBJECTS
    assert_loaded_prefix(site, before, OBJECTS)
    assert bool(internal_errors) == (ending == "exception")
    internal_errors.clear()


@on_gpu
def test_a_pool_past_32_bit_offsets(site):
    def spread(raw):
        layers = raw.view(torch.bfloat16).view(3, PAGES, -1)[..., -2048:]
        return stack_layers(list(layers.unflatten(2, (2, 16, 64))), PAGES)

    size = 3 * PAGES * (128 << 20)
    assert torch.cuda.mem_get_info()[0] > 1.1 * size, "this needs 40 GiB on the GPU"
    # Only the pages are ever read, so the rest needs no contents.
    far = Pool(site.device)
    far.raw, far.layout = torch.empty(size, dtype=torch.uint8, device="cuda"), spread
    far.pages = Pages(spread(far.raw))
    source, target = Pool(site.device, LAYOUTS["LBHNC"]), Pool(site.device, LAYOUTS["LBHNC"])
    expected, keys = target.after_loading(source), site.new_keys()
    assert site.save(source) == site.load(far, SAVED) == OBJECTS
    assert torch.equal(far.views()[0][SAVED[0]], source.views()[0][SAVED[0]])
    assert site.save(far, keys=keys) == site.load(target, keys=keys) == OBJECTS
    assert torch.equal(target.raw, expected)


def test_a_save_in_batches_ends_once_the_memory_is_lost(monkeypatch):
    monkeypatch.setattr("kvkeep.adapter.pages._COPY_BYTES", 2 * 64)
    saved, store = [], SimpleNamespace(save=lambda chain, copies, *_: saved.extend(copies) or len(copies))
    store.of = lambda cluster: store
    pages = Pages([torch.zeros(8, 16)], lambda: len(saved) < 4)
    assert HostMover(store).save([b"key"] * 8, pages, [[page] for page in range(8)], None, 0) == len(saved) == 4
