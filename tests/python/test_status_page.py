"""The status page, in a real browser. Set SCREENSHOT to a path to keep a picture of it."""

import itertools
import os
import random
import re
import shutil
import subprocess
import threading

import pytest
from playwright.sync_api import expect, sync_playwright
from rig import KIB, PATIENCE, value, wait_for

from kvkeep._local_cluster import KVKEEP

CHROMIUM = shutil.which("chromium") or shutil.which("google-chrome")
QUIET = ["--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"]

pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="needs chromium on PATH")
expect.set_options(timeout=PATIENCE * 1000)


@pytest.fixture
def page():
    with sync_playwright() as playwright:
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
    expect(page.locator("#headline")).to_have_text(f"Primary {old.address}")
    old.kill()
    expect(page.locator("#masters li", has_text=old.address)).to_contain_text("unreachable")
    expect(page.locator("#headline")).to_have_text(f"Primary {cluster.primary().address}")


def test_the_page_outlives_the_master_that_served_it(start, stack, page):
    cluster = start(masters=3, nodes=4, disk_size="32MiB")
    keep_busy(stack, cluster)
    page.goto(f"http://{cluster.primary().address}/")
    expect(page.locator("#masters .standby")).to_have_count(2)
    expect(page.locator("#namespaces .open")).to_have_count(4)
    expect_live_figures(page)
    expect(page.locator("#namespaces path").first).to_have_attribute("d", re.compile(r"v-[1-9]"))
    picture = os.environ.get("SCREENSHOT")
    page.wait_for_timeout(8000 if picture else 0)

    fail_over(cluster, page)
    expect(page.locator("#namespaces .open")).to_have_count(4)
    # A chart's line starts afresh after a failover, so a second start shows that the new primary's counts are drawn.
    expect(page.locator("#lookups-chart path")).to_have_attribute("d", re.compile(r"M.*M.*L"))
    if picture:
        page.wait_for_timeout(4000)
        page.screenshot(path=picture, full_page=True)

    cluster.nodes[0].kill()
    expect(page.locator("#namespaces tr").first).to_contain_text(re.compile(f"{cluster.nodes[0].address}.*silent"))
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


def test_a_host_label_stays_text(start, page):
    cluster, label = start(nodes=1), "<img src=x onerror=alert(1)>"
    node = cluster.nodes[0]
    node.kill()
    node.argv[node.argv.index("--host") + 1] = label
    node.start()
    wait_for(lambda: cluster.status()["namespaces"][0]["host"] == label)
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#namespaces td").nth(1)).to_have_text(label)
    expect(page.locator("img")).to_have_count(0)
