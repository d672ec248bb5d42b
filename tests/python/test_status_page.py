"""The status page, in a real browser. Set SCREENSHOT to a path to keep a picture of it."""

import contextlib
import functools
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright
from rig import KIB, PATIENCE, dead_address, value, wait_for

from kvkeep import Status
from kvkeep._local_cluster import KVKEEP, LocalCluster

CHROMIUM = shutil.which("chromium") or shutil.which("google-chrome")
QUIET = ["--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"]
COUNT_ANNOUNCEMENTS = """
    window.announcements = 0;
    for (const live of document.querySelectorAll("[role=status], [role=alert], [aria-live]")) {
        new MutationObserver(() => announcements++)
            .observe(live, {subtree: true, childList: true, characterData: true});
    }
"""

expect.set_options(timeout=PATIENCE * 1000)


@pytest.fixture
def page():
    with sync_playwright() as playwright:
        assert CHROMIUM, "this needs chromium on PATH"
        browser = playwright.chromium.launch(executable_path=CHROMIUM, args=QUIET)
        page, errors = browser.new_page(viewport={"width": 1240, "height": 600}), []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        browser.close()
    assert not errors


def keep_busy(stack, cluster):
    """Two tenants that mostly read what they have lately saved."""
    stop = threading.Event()

    def work(client):
        for turn in itertools.count():
            if stop.wait(0.005):
                return
            key = f"block {turn // 4 - int(random.expovariate(0.2))}"
            if client.get(key) is None:
                client.put(key, value(key, random.choice([32, 64, 256]) * KIB))

    for tenant in "acme", "globex":
        worker = threading.Thread(target=work, args=(cluster.client(tenant, timeout=1.0),))
        worker.start()
        stack.callback(worker.join)
        stack.callback(stop.set)


def expect_live_figures(page):
    expect(page.locator("#hit-rate")).to_have_text(re.compile(r"[1-9]\d\.\d%"))
    expect(page.locator("#latency")).to_have_text(re.compile(r"[\d.]+ / [\d.]+ ms"))


def fail_over(cluster, page):
    old = cluster.primary()
    expect(page.locator("#headline")).to_have_text(f"Healthy. Primary {old.address}")
    old.kill()
    expect(page.locator("#masters li", has_text=old.address)).to_contain_text("unreachable")
    expect(page.locator("#masters li", has_text=cluster.primary().address)).to_contain_text("primary")
    expect(page.locator("#headline")).to_contain_text(f"master {old.address} is unreachable")
    new = cluster.primary().address
    expect(page.locator("#headline")).to_contain_text(f"Primary {new}")
    expect(page.locator("#headline")).to_contain_text("no master to spare")
    expect(page.locator("#takeover")).to_contain_text(f"{new} took over from {old.address}")
    expect(page.locator("#takeover")).to_contain_text("If it fails too, the cache stops until a master returns.")


def test_the_page_outlives_the_master_that_served_it(start, stack, page):
    cluster = start(masters=3, nodes=4, disk_size="32MiB")
    keep_busy(stack, cluster)
    page.goto(f"http://{cluster.primary().address}/")
    expect(page.locator("#masters .standby")).to_have_count(2)
    expect(page.locator("#namespaces .open")).to_have_count(4)
    expect_live_figures(page)
    expect(page.locator("#namespaces path").first).to_have_attribute("d", re.compile(r"v-[1-9]"))
    picture = os.environ.get("SCREENSHOT")
    if picture:
        page.set_viewport_size({"width": 1366, "height": 600})
        replay = ["bench", "replay", "--masters", ",".join(cluster.addresses), "--tenant", "chat", "--duration", "1m"]
        stack.callback(stack.enter_context(subprocess.Popen([KVKEEP, *replay, "--block-size", "64KiB"])).kill)
        page.wait_for_timeout(8000)

    fail_over(cluster, page)
    expect(page.locator("#namespaces .open")).to_have_count(4)
    # A chart's line starts afresh after a failover, so a second start shows that the new primary's counts are drawn.
    expect(page.locator("#lookups-chart path")).to_have_attribute("d", re.compile(r"M.*M.*L"))
    if picture:
        page.wait_for_timeout(4000)
        page.screenshot(path=picture, full_page=True)

    cluster.nodes[0].kill()
    expect(page.locator("#namespaces tr").first).to_contain_text(
        re.compile(f"(silent|dormant).*{cluster.nodes[0].address}")
    )
    cluster.primary().kill()
    expect(page.locator("#headline")).to_contain_text("No primary")


def test_watch_follows_the_primary(start, stack, page):
    cluster = start(masters=3, nodes=1)
    keep_busy(stack, cluster)
    command = [KVKEEP, "watch", "--masters", cluster.primary().address]
    watch = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
    stack.callback(watch.kill)
    page.goto(watch.stderr.readline().split()[-1])
    expect_live_figures(page)
    fail_over(cluster, page)

    watch.kill()
    expect(page.locator("#headline")).to_contain_text("kvkeep watch has ended")
    expect(page.locator("#stale")).to_be_visible()
    expect(page.locator(".badge.primary, .badge.open")).to_have_count(0)


@pytest.mark.parametrize("matched_first", [False, True])
def test_prompts_of_4_cached_and_36_new_blocks_show_a_tenth(start, page, matched_first):
    cluster = start(nodes=1)
    client, head = cluster.client(), [f"head {block}" for block in range(4)]
    client.save_prefix(head, [b"x"] * 4)
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#lookups")).to_have_text("0")
    for prompt in range(20):
        keys = head + [f"{prompt} {block}" for block in range(36)]
        wanted = keys[: client.match_prefix(keys)] if matched_first else keys
        assert client.load_prefix(wanted, [bytearray(1) for _ in wanted]) == 4
    expect(page.locator("#hit-rate")).to_have_text("10.0%")


def test_the_headline_says_what_is_wrong_on_a_phone_too(start, page):
    cluster = start(nodes=4, disk_size="16MiB")
    page.set_viewport_size({"width": 320, "height": 568})
    page.goto(f"http://{cluster.addresses[0]}/")
    headline = page.locator("#headline")
    expect(headline).to_have_class("badge healthy")
    with contextlib.ExitStack() as frozen:
        frozen.enter_context(cluster.nodes[0].frozen())
        expect(headline).to_have_text(re.compile("^Degraded: 1 of 4 disks is (silent|dormant)"))
        expect(page.locator("#problems")).to_contain_text(cluster.nodes[0].address)
        for node in cluster.nodes[1:]:
            frozen.enter_context(node.frozen())
        expect(headline).to_have_text(re.compile("^Down: . of 4 disks"))
        expect(page.locator("#namespace-counts")).to_have_text("0 of 4 serving")
        expect(page.locator(".badge.open")).to_have_count(0)
        expect(headline).to_be_in_viewport(ratio=1)
        assert page.evaluate("document.documentElement.scrollWidth") <= 320
        assert len(cluster.status()["problems"]) >= 4
    expect(headline).to_have_class("badge healthy")


def test_with_every_master_stopped_the_figures_are_stale_and_age(start, page):
    cluster = start(masters=3, nodes=1)
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#masters .primary")).to_have_count(1)
    expect(page.locator("#stale")).to_be_hidden()
    with contextlib.ExitStack() as frozen:
        for master in cluster.masters:
            frozen.enter_context(master.frozen())
        expect(page.locator("#headline")).to_have_text("Down: no master answers")
        expect(page.locator("#masters .unreachable")).to_have_count(3)
        expect(page.locator(".badge.open")).to_have_count(0)
        page.evaluate(COUNT_ANNOUNCEMENTS)
        seconds = int(re.search(r"stale: they are (\d+) s old", page.locator("#stale").inner_text())[1])
        expect(page.locator("#stale")).not_to_contain_text(f" {seconds} s")
        assert page.evaluate("announcements") == 0
    expect(page.locator("#stale")).to_be_hidden()
    assert page.evaluate("announcements") > 0


def test_a_standbys_page_opens_on_the_primarys_view(start, page):
    cluster = start(masters=3, nodes=2)
    standby = next(master for master in cluster.masters if master is not cluster.primary())
    page.add_init_script("""
        window.seen = "";
        new MutationObserver(() => seen += document.body?.textContent)
            .observe(document, {subtree: true, childList: true, characterData: true});
    """)
    page.goto(f"http://{standby.address}/")
    expect(page.locator("#namespaces .open")).to_have_count(2)
    assert not re.search("No answer|read-only|stale", page.evaluate("seen"))


def test_redraws_keep_a_selection_and_announce_nothing(start, stack, page):
    cluster = start(nodes=2)
    keep_busy(stack, cluster)
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#headline")).to_have_class("badge healthy")
    page.evaluate(COUNT_ANNOUNCEMENTS)
    row = page.locator("#namespaces tr").first
    row.locator(".id").click()
    for _ in range(3):
        expect(row).not_to_have_text(row.text_content())
    assert page.evaluate("String(getSelection())").strip() in [disk["id"] for disk in cluster.status()["namespaces"]]
    assert page.evaluate("announcements") == 0

    expect(row).to_contain_text(re.compile(r"\d\.\d% of 6\d\.\d MiB"))
    expect(page.locator("#tenants .label")).to_have_text(["acme", "globex"])
    expect(page.locator("#fullness")).to_have_text(re.compile(r"\d\.\d%"))
    expect(page.locator("#compression")).to_have_text(re.compile(r"\d\.\d\d"))
    expect(page.get_by_label("Traffic").locator("h2")).to_have_text([re.compile("last 10 s$")] * 5)


def keep_calling(stack, threads, call):
    stop = threading.Event()

    def work():
        while not stop.wait(0.005):
            call(random.randrange(16))

    for _ in range(threads):
        worker = threading.Thread(target=work)
        worker.start()
        stack.callback(worker.join)
    stack.callback(stop.set)


def restart(cluster, node, *flags):
    node.kill()
    wait_for(lambda: any(disk["silent"] for disk in cluster.status()["namespaces"]), "the node to be missed")
    node.start(*flags)
    wait_for(lambda: not cluster.status()["problems"], "the node to return")


def test_a_slow_disk_gets_a_badge(start, stack, page):
    cluster = start(nodes=2)
    client, slow = cluster.client(), cluster.nodes[0]
    client.put_many([f"{number}" for number in range(16)], [value(number, 512 * KIB) for number in range(16)])
    restart(cluster, slow, "--bandwidth=2MB")
    keep_calling(stack, 4, lambda number: client.get(f"{number}"))
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#namespaces tr", has_text=slow.address).locator(".badge")).to_have_text(["slow"])
    expect(page.locator("#headline")).to_have_text(re.compile("^Degraded: 1 of 2 disks is slow(; loads are late.*)?$"))


def test_the_page_shows_late_loads_and_the_busiest_node(start, stack, page):
    cluster = start(nodes=3)
    busy = cluster.nodes[1]
    # On one host nothing gains copies, which would soon put the loads on time.
    for node in cluster.nodes:
        node.argv[node.argv.index("--host") + 1] = "one-host"
        restart(cluster, node, *(["--bandwidth=2MB"] if node is busy else []))
    client = cluster.client()
    keys = [f"{number}" for number in range(96)]
    client.put_many(keys, [value(key, 512 * KIB) for key in keys])
    held = [location for location in map(client.locate, keys) if busy.address in location.addresses]
    keep_calling(stack, 4, lambda number: client.read_into(held[number % len(held)], bytearray(512 * KIB)))

    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#headline")).to_contain_text("loads are late, and some links out of nodes are full")
    expect(page.locator("#on-time")).to_have_text(re.compile(r"^[1-8]?\d\.\d%$"))
    expect(page.locator("#on-time-detail")).to_have_text("0.0% local, 0.0% from peers, 100.0% from nodes")
    expect(page.locator("#saturated")).to_contain_text("1 of 3 links out of nodes")
    rows = page.locator("#namespaces tr")
    page.get_by_role("button", name="Link out").click()
    expect(rows.first).to_contain_text(re.compile(rf"{busy.address}.* (9\d|100)%"))
    page.get_by_role("button", name="Link out").click()
    expect(rows.last).to_contain_text(busy.address)
    page.get_by_label("Filter disks").fill(cluster.nodes[2].address)
    expect(rows).to_have_text([re.compile(cluster.nodes[2].address)])

    printed = subprocess.check_output([KVKEEP, "status", "--masters", cluster.addresses[0]], text=True)
    assert "reach them on time" in printed and re.search(r"on time [1-8]?\d\.\d%", printed), printed


def test_a_load_that_fails_is_no_hit(start, folder, page):
    cluster = start(nodes=1)
    proxy = cluster.proxy(cluster.nodes[0])
    near = cluster.client(local_cache=folder, local_cache_size="16MiB")
    assert near.put("near", value("near", 64 * KIB)) == cluster.client().put("far", value("far", 64 * KIB))
    with proxy.hold("replies", after=0):
        assert near.get("near") == value("near", 64 * KIB)
        assert near.get("far", timeout=0.5) is None
    assert near.get("absent") is None
    near.close()

    expected = {"loaded_blocks": 1, "failed_blocks": 1, "missed_blocks": 1, "saved_blocks": 2}
    expected |= {"found_bytes": 128 * KIB, "local_bytes": 64 * KIB, "node_bytes": 0}
    wait_for(lambda: expected.items() <= cluster.status()["outcomes"].items(), "the clients' reports")
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#tenants td").nth(4)).to_have_text("33.3%")


def test_the_page_and_status_say_why_blocks_miss(start, page):
    cluster = start(nodes=1, disk_size="8MiB")
    client, keys = cluster.client(), [f"{number}" for number in range(40)]
    # The disk holds about three quarters of them.
    for key in keys:
        wait_for(lambda key=key: client.put(key, value(key, 256 * KIB)) in (Status.SAVED, Status.EXISTS))
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#masters .busy")).to_have_text(re.compile(r"(thread|CPUs) \d+% busy"))
    expect(page.locator("#misses .label")).to_have_text(["All, since the primary's start", "All tenants", "acme"])
    for key in [*keys, "new"]:
        wait_for(lambda key=key: client.get_into(key, bytearray(256 * KIB)).status != Status.UNAVAILABLE)

    def agree():
        printed = subprocess.run([KVKEEP, "status", "--masters", cluster.addresses[0]], capture_output=True, text=True)
        row = printed.stdout.rstrip().rpartition("\n")[2]
        shares = [re.findall(r"[\d.]+(?=%)", text) for text in (row, page.locator("#misses tr").last.inner_text())]
        shown, drawn = ([float(share) for share in found] for found in shares)
        return len(shown) == 11 and shown == pytest.approx(drawn, abs=0.11) and shown[0] > 0 and shown[9] > 0 and shown

    never_saved, evicted, *_, hit_rate, at_twice = wait_for(agree, "the page to agree with status")
    assert evicted > never_saved and at_twice > hit_rate


def causes(page):
    """The shares for all tenants in the last minute, by their headings."""
    headings = page.get_by_label("Misses").locator("th").all_text_contents()
    return dict(zip(headings, page.locator("#misses tr").nth(1).locator("td").all_text_contents(), strict=False))


def test_failed_loads_and_an_outage_are_not_blamed_on_saves(start, page):
    cluster = start(nodes=1)
    proxy, client = cluster.proxy(cluster.nodes[0]), cluster.client()
    keys, buffers = [f"{block}" for block in range(6)], [bytearray(1) for _ in range(6)]
    assert client.save_prefix(keys, [b"x"] * 6) == [Status.SAVED] * 6
    assert client.get("absent") is None
    with proxy.hold("replies", after=0):
        assert client.load_prefix(keys[:3], buffers[:3], timeout=3) == 0
    with cluster.masters[0].frozen():
        assert client.load_prefix(keys, buffers, timeout=0.2) == 0
    page.goto(f"http://{cluster.addresses[0]}/")
    expected = {"Never saved": "10.0%", "Found, and not loaded": "30.0%", "Unanswered": "60.0%"}
    wait_for(lambda: expected.items() <= causes(page).items(), "the causes")


def test_a_page_that_has_just_opened_shows_the_whole_ten_seconds(start, page):
    cluster = start(nodes=1)
    cluster.client().put("stored", b"x")

    def first_figure():
        """None if the page took so long to open that the gets may have left its window."""
        missed = cluster.status()["outcomes"]["missed_blocks"]
        with cluster.client() as client:
            assert [client.get(key) for key in ["stored", "a", "b", "c"]] == [b"x", None, None, None]
        wait_for(lambda: cluster.status()["outcomes"]["missed_blocks"] == missed + 3, "the client's report")
        page.goto(f"http://{cluster.addresses[0]}/")
        expect(page.locator("#objects")).to_have_text("1")
        shown, recent = page.locator("#hit-rate").inner_text(), cluster.status()["recent"]
        return shown if (recent["loaded_blocks"], recent["missed_blocks"]) == (1, 3) else None

    assert wait_for(first_figure, "the page to open in time") == "25.0%"


def test_the_totals_leave_out_a_dead_disk_and_say_what_it_hides(start, page):
    cluster = start(nodes=2, disk_size="16MiB")
    client = cluster.client()
    assert all(client.put(f"{key}", random.randbytes(256 * KIB)) == Status.SAVED for key in range(40))
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#objects")).to_have_text("40")
    dead, live = sorted(cluster.status()["namespaces"], key=lambda disk: disk["address"] != cluster.nodes[0].address)
    cluster.nodes[0].kill()
    expect(page.locator("#objects-detail")).to_have_text(f"{dead['objects']} more are hidden")
    expect(page.locator("#objects")).to_have_text(f"{live['objects']}")
    expect(page.locator("#fullness-detail")).to_have_text(re.compile(r" of 1\d\.\d MiB\. \d\.\d MiB more is hidden$"))
    printed = subprocess.check_output([KVKEEP, "status", "--masters", cluster.addresses[0]], text=True)
    assert f"used ({live['used'] / live['capacity']:.1%})" in printed, printed
    assert f"hidden: {dead['objects']} copies" in printed, printed


def test_tenants_sort_by_their_share_of_the_disks(start, page):
    cluster = start(nodes=1, disk_size="16MiB")
    for tenant, size in {"a": 2048, "b": 4096, "c": 1024}.items():
        assert cluster.client(tenant).put("key", random.randbytes(size * KIB)) == Status.SAVED
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#tenants .label")).to_have_text(list("abc"))
    for order in "bac", "cab":
        page.get_by_role("button", name="Share of the disks").click()
        expect(page.locator("#tenants .label")).to_have_text(list(order))
    expect(page.locator("#tenants tr").last.locator("td").nth(6)).to_have_text(re.compile(r"2[5-9]\.\d%"))


def test_the_headline_holds_still_while_every_link_is_full(start, stack, page):
    cluster = start(nodes=3)
    client, keys = cluster.client(), [f"{number}" for number in range(48)]
    client.put_many(keys, [value(key, 512 * KIB) for key in keys])
    for node in cluster.nodes:
        restart(cluster, node, "--bandwidth=2MB")
    # Each node has readers of its own, since readers of random keys can all end up waiting for the other two.
    locations, reading = [client.locate(key) for key in keys], threading.Event()

    def read(node, _):
        held = random.choice([location for location in locations if node.address in location.addresses])
        if reading.is_set():
            client.read_into(held, bytearray(512 * KIB))

    reading.set()
    for node in cluster.nodes:
        keep_calling(stack, 4, functools.partial(read, node))
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#headline")).to_contain_text(text := "loads are late, and all links out of nodes")
    for sample in range(24):
        # Even a link that is the bottleneck stands idle now and then.
        (reading.clear if sample < 6 else reading.set)()
        page.wait_for_timeout(250)
        assert text in page.locator("#headline").inner_text()


def test_the_headline_names_a_saturated_master(start, page):
    """No load saturates a master on every machine, so the answer is edited on its way. Rust tests cover its making."""
    master = start(nodes=1).addresses[0]

    def saturate(route):
        answer = route.fetch().json()
        answer["status"]["problems"] = [{"kind": "master_saturated", "subject": master, "message": "No slack."}]
        answer["status"]["saturated"] = [{"what": "masters", "full": 1, "of": 1}]
        route.fulfill(json=answer)

    page.route("**/status.json", saturate)
    page.goto(f"http://{master}/")
    expect(page.locator("#headline")).to_contain_text(f"Degraded: master {master} is saturated")
    expect(page.locator("#saturated")).to_have_text("1 of 1 masters")
    page.unroute_all(behavior="ignoreErrors")


def test_an_unreachable_disk_gets_a_badge(start, stack, page):
    cluster, nowhere = start(nodes=2), stack.enter_context(dead_address())
    restart(cluster, cluster.nodes[0], "--advertise", nowhere)
    # Its last put has no disk left, and the test waits for that put to end.
    client = cluster.client(timeout=5)
    keep_calling(stack, 1, lambda _: client.put(random.randbytes(8), b"x"))
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#namespaces tr", has_text=nowhere).locator(".badge")).to_have_text(["unreachable"])
    expect(page.locator("#headline")).to_have_text("Degraded: 1 of 2 disks is unreachable")
    expect(page.locator("#namespace-counts")).to_have_text("2 of 2 serving, but some clients can't reach 1")
    cluster.nodes[1].kill()
    expect(page.locator("#namespace-counts")).to_have_text("1 of 2 serving, but some clients can't reach 1")


def test_a_long_host_label_stays_whole_and_stays_text(start, page):
    cluster, label = start(nodes=1), "<img src=x onerror=alert(1)>" + "a" * 200 + "-07"
    node = cluster.nodes[0]
    node.kill()
    node.argv[node.argv.index("--host") + 1] = label
    node.start()
    wait_for(lambda: cluster.status()["namespaces"][0]["host"] == label)
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#namespaces td").nth(1)).to_have_text(label)
    assert page.locator("#namespaces td").nth(1).evaluate("cell => cell.scrollWidth <= cell.clientWidth")
    expect(page.locator("img")).to_have_count(0)


def test_a_lost_racks_disks_are_in_trouble_and_come_first(start, page):
    cluster = start(nodes=3)
    nodes = sorted(cluster.nodes, key=lambda node: node.address)
    for number, node in enumerate(nodes):
        node.kill()
        node.start("--rack", f"rack-{number}")
    wait_for(lambda: all(disk["rack"] and disk["state"] == "open" for disk in cluster.status()["namespaces"]))
    nodes[2].kill()
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#headline")).to_contain_text("rack lost")
    expect(page.locator("#namespaces tr").first).to_contain_text(re.compile(f"(silent|dormant).*{nodes[2].address}"))
    expect(page.locator("#namespaces .open")).to_have_count(2)


def test_one_page_shows_every_group_and_outlives_the_first(stack, tmp_path, page):
    cluster = stack.enter_context(LocalCluster(tmp_path, masters=1, nodes=3, disk_size="8MiB", groups=2))
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#one-group")).to_be_visible()

    page.goto(json.loads((tmp_path / "cluster.json").read_text())["page"])
    expect(page.locator("#headline")).to_have_text("Healthy. 2 groups serve")
    expect(page.locator("#groups .serving")).to_have_count(2)
    expect(page.locator("#namespaces .open")).to_have_count(6)
    expect(page.locator("#one-group")).to_be_hidden()
    os.kill(cluster.processes[cluster.addresses[0]]["pid"], signal.SIGKILL)
    expect(page.locator("#headline")).to_contain_text("Degraded: group 0 is down")
    expect(page.locator("#namespaces .open")).to_have_count(3)


def printed_status(cluster):
    command = [KVKEEP, "status", "--masters", ",".join(cluster.addresses)]
    return subprocess.run(command, capture_output=True, text=True).stdout


def test_expired_blocks_call_for_a_longer_ttl_and_not_for_more_disks(start, page):
    cluster = start(nodes=1, disk_size="8MiB")
    client, keys = cluster.client(), [f"{number}" for number in range(40)]
    for key in keys:
        wait_for(lambda key=key: client.put(key, value(key, 256 * KIB), ttl=3) in (Status.SAVED, Status.EXISTS))
    wait_for(lambda: cluster.status()["objects"] == 0, "the sweep")
    assert [client.get(key) for key in keys] == [None] * 40
    page.goto(f"http://{cluster.addresses[0]}/")
    expected = {"Expired": "100.0%", "Hit rate": "0.0%", "At twice the disks": "0.0%"}
    wait_for(lambda: expected.items() <= causes(page).items(), "the causes")
    expect(page.locator("#advice")).to_contain_text(advice := "100% had expired. A longer `ttl`")
    assert advice in printed_status(cluster)


def test_putting_a_stored_key_saves_nothing(start, page):
    cluster = start(nodes=1)
    client = cluster.client()
    assert [client.put("key", b"x") for _ in range(50)] == [Status.SAVED] + [Status.EXISTS] * 49
    wait_for(lambda: cluster.status()["outcomes"]["existing_blocks"] == 49, "the client's report")
    assert cluster.status()["outcomes"]["saved_blocks"] == 1


@pytest.mark.parametrize("stopped", ["nodes", "witnesses"])
def test_a_cluster_that_has_a_primary_and_cannot_serve_is_down_and_shows_no_rates(start, stack, page, stopped):
    cluster = start(masters=3, nodes=3)
    keep_busy(stack, cluster)
    page.goto(f"http://{cluster.addresses[0]}/")
    expect_live_figures(page)
    (old := cluster.primary()).kill()
    expect(page.locator("#takeover")).to_contain_text("is serving")
    if stopped == "witnesses":
        # Masters that have all restarted need most of their witnesses.
        for process in [master for master in cluster.masters if master is not old] + cluster.nodes[1:]:
            process.kill()
        for master in cluster.masters:
            master.start()
        wait_for(lambda: any("hide earlier" in it["message"] for it in cluster.status().get("problems", [])))
    else:
        for node in cluster.nodes:
            node.kill()
    expect(page.locator("#headline")).to_have_text(re.compile("^Down: [23] of 3 disks"))
    expect(page.locator("#takeover")).to_be_hidden()
    expect(page.get_by_label("Traffic").locator("p")).to_have_text(["\N{EN DASH}"] * 5)
    assert cluster.client(timeout=0.5).put("new", b"x") is Status.UNAVAILABLE
    printed = printed_status(cluster)
    assert "down: nothing can be saved" in printed and not re.search("is serving|last 10 s", printed), printed


def test_a_lost_node_and_a_lost_rack_add_up_and_every_problem_can_be_read(stack, folder, page):
    command = [KVKEEP, "up", "--dir", folder, "--masters", "1", "--nodes", "12", "--racks", "4", "--disk-size", "8MiB"]
    up = stack.enter_context(subprocess.Popen(command))
    stack.callback(up.terminate)
    wait_for((file := Path(folder, "cluster.json")).exists, "the cluster")
    described, racks = json.loads(file.read_text()), {}
    for node in (it for it in described["processes"] if it["role"] == "node"):
        racks.setdefault(node["argv"][node["argv"].index("--rack") + 1], []).append(node["pid"])
    first, second, third, fourth = racks
    page.goto(f"http://{described['masters'][0]}/")

    for pid in [racks[first][0], *racks[second]]:
        os.kill(pid, signal.SIGKILL)
    expect(page.locator("#headline")).to_have_text(re.compile(f"^Degraded: 4 of 12 disks .*rack lost: {second}"))
    page.get_by_label("Filter disks").fill(second)
    expect(page.locator("#namespaces td:nth-child(3)")).to_have_text([second] * 3)
    printed = subprocess.check_output([KVKEEP, "status", "--masters", described["masters"][0]], text=True)
    assert f"not serving: 4 of 12 disks, 1 in rack {first}, 3 in rack {second}" in printed, printed

    for pid in [racks[first][1], *racks[third][:2], *racks[fourth][:2]]:
        os.kill(pid, signal.SIGKILL)
    expect(page.locator("#headline")).to_contain_text("9 of 12 disks")
    expect(page.locator("#problems li")).to_have_count(5)
    page.locator("#problems-more").click()
    expect(page.locator("#problems li", has_text=re.compile("^Disk .* in rack .* hidden"))).to_have_count(6)
