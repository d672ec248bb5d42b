"""Machines made of namespaces, and the guides' commands. scripts/test-deploy isolates this process."""

import itertools
import os
import re
import subprocess
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
#: What `scripts/test-upgrade --build` makes.
NEXT_RELEASE = Path(ROOT, os.environ.get("CARGO_TARGET_DIR", "target"), "next/debug/kvkeep")
LAST_COMMIT = "4de68609"
LAST_RELEASE = Path(
    os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "kvkeep-releases", LAST_COMMIT, "bin/kvkeep"
)
GATEWAY = "10.88.0.1"
PATIENCE = 300.0
_addresses = itertools.count(2)


def run(*words, **options):
    words = [str(word) for word in words]
    ran = subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE, **options)
    assert ran.returncode == 0, f"{words}\n{ran.stdout}{ran.stderr}"
    return ran.stdout


def wait_for(condition, what, seen=None):
    """If it times out, it shows what `seen` gives, or else the condition's last result."""
    deadline = time.monotonic() + PATIENCE
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out waiting for {what}, and last saw {seen() if seen else result!r}"
        time.sleep(0.1)
    return result


def spawn(stack, log, *words, **options):
    with open(log, "a") as out:
        process = subprocess.Popen([str(word) for word in words], stdout=out, stderr=out, **options)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def new_host():
    """A network namespace on the bridge, named by an address that no other has had."""
    number = next(_addresses)
    address, link = f"10.88.{number // 256}.{number % 256}", f"veth{number}"
    run("ip", "netns", "add", address)
    run("ip", "link", "add", link, "master", "bridge", "up", "type", "veth", "peer", "eth0", "netns", address)
    inside = f"address add {address}/16 dev eth0\nlink set eth0 up\nlink set lo up\n"
    run("ip", "-netns", address, "-batch", "-", input=inside)
    return address


def publish_names(addresses):
    """Rewrites /etc/hosts without shortening it, so that no reader finds it empty."""
    lines = [f"{address} {name}\n" for name, address in {"localhost": "127.0.0.1", **addresses}.items()]
    with open("/etc/hosts", "r+") as hosts:
        hosts.write("".join(lines).ljust(4096, "\n"))


def guide(page, heading, language="sh"):
    """The code under a heading of a page in docs/."""
    section = (ROOT / "docs" / page).read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    (code,) = re.findall(rf"```{language}\n(.*?)```", section, re.DOTALL)
    return code


def bash(code, **options):
    return run("bash", "-euo", "pipefail", "-c", code, **options)
