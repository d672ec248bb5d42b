"""Where a machine's time goes, second by second, and how that spreads over many machines. For full_scale.py."""

import os
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

Second = dict[str, float]
# In percent of all of a machine's cores. "computing" is kvkeep's own code. "sending" is all other work, which is the
# kernel's and that of any tunnel. "stolen" went to a virtual machine's host.
SHARES = ["computing", "sending", "on_disk", "stolen", "waiting"]


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def kvkeep_ticks() -> dict[str, int]:
    """By process, outside the kernel."""
    ticks = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(FileNotFoundError, ProcessLookupError):
            name, _, rest = stat.read_text().rpartition(")")
            if name.endswith("(kvkeep"):
                ticks[name] = int(rest.split()[11])
    return ticks


def counters() -> Second:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    names, values = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line)
    tcp = dict(zip(names, map(int, values), strict=True))
    return {
        "sending": user + nice + system + irq + softirq,
        "on_disk": iowait,
        "stolen": steal,
        "waiting": idle,
        "packets": tcp["InSegs"] + tcp["OutSegs"],
        "resent": tcp["RetransSegs"],
        "dials": tcp["ActiveOpens"] + tcp["PassiveOpens"],
    }


def record(seconds: range, usage: list[Second]) -> None:
    sleep_until(seconds.start)
    before, own_before = counters(), kvkeep_ticks()
    for second in seconds:
        sleep_until(second + 1)
        after, own = counters(), kvkeep_ticks()
        used = {key: after[key] - before[key] for key in after}
        used["computing"] = sum(ticks - own_before.get(process, 0) for process, ticks in own.items())
        used["sending"] = max(0, used["sending"] - used["computing"])
        usage.append(used | {key: used[key] / (os.cpu_count() or 1) for key in SHARES})
        before, own_before = after, own


def spread(values: Iterable[float]) -> str:
    """The value that half stay within, that 90% do, and the last."""
    ordered = sorted(values)
    return " / ".join(f"{ordered[-(-len(ordered) * tenths // 10) - 1]:.0f}" for tenths in [5, 9, 10])


def describe(machines: list[list[Second]]) -> list[str]:
    """Each machine is given as its seconds of one step."""
    means = [{key: sum(it[key] for it in seconds) / len(seconds) for key in seconds[0]} for seconds in machines]
    peaks = [{key: max(it[key] for it in seconds) for key in seconds[0]} for seconds in machines]
    counts = [key for key in means[0] if key not in SHARES]
    return [
        "percent of the time: " + ", ".join(f"{key} {spread(it[key] for it in means)}" for key in SHARES),
        "most in a second: " + ", ".join(f"{key} {spread(it[key] for it in peaks)}" for key in counts),
    ]
