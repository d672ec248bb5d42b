"""The alert rules fire when they should, and only then."""

import pytest
import yaml
from lab import ROOT, run


def groups(*shares, rooms=(100, 300), primaries=2):
    """Two groups, and one tenant whose quota is 40."""
    series = {f'kvkeep_cluster_groups{{instance="{group}"}}': 2 for group in range(2)}
    series |= {f'kvkeep_cluster_primary{{instance="{group}"}}': 1 for group in range(primaries)}
    for group, (share, room) in enumerate(zip(shares, rooms, strict=False)):
        figures = {"quota": share, "whole_quota": 40, "room": room}
        series |= {f'kvkeep_tenant_{name}_bytes{{instance="{group}",tenant="a"}}': it for name, it in figures.items()}
    return series


def engine(state, reason, value=1):
    return {f'vllm:kvkeep_state{{instance="e",state="{state}",reason="{reason}"}}': value}


@pytest.mark.parametrize(
    ("alert", "series", "fires"),
    [
        ("KvkeepQuotaUneven", groups(10, 30), False),
        ("KvkeepQuotaUneven", groups(12, 28), False),
        ("KvkeepQuotaUneven", groups(20, 20), True),
        ("KvkeepQuotaUneven", groups(40), True),
        ("KvkeepQuotaUneven", groups(10, primaries=1), False),
        ("KvkeepEngineNotSharing", engine("sharing", "none") | engine("off", "internal_error", 0), False),
        ("KvkeepEngineNotSharing", engine("loading", "decode_server"), False),
        ("KvkeepEngineNotSharing", engine("off", "untested_release"), True),
        ("KvkeepEngineNotSharing", engine("alone", "unidentified_weights"), True),
        ("KvkeepDown", {"kvkeep_cluster_down": 0}, False),
        ("KvkeepDown", {"kvkeep_cluster_down": 1}, True),
        ("KvkeepServerNotScraped", {'up{job="kvkeep-node"}': 0}, True),
        ("KvkeepServerNotScraped", {'up{job="cache/kvkeep-master"}': 0}, True),
        ("KvkeepServerNotScraped", {'up{job="engine"}': 0, 'up{job="kvkeep-node"}': 1}, False),
    ],
)
def test_after_an_hour(tmp_path, alert, series, fires):
    query = f'count(ALERTS{{alertname="{alert}",alertstate="firing"}}) or vector(0)'
    case = {
        "interval": "1m",
        "input_series": [{"series": name, "values": f"{value}+0x70"} for name, value in series.items()],
        "promql_expr_test": [
            {"expr": query, "eval_time": "1h", "exp_samples": [{"labels": "{}", "value": int(fires)}]}
        ],
    }
    (file := tmp_path / "case.yml").write_text(
        yaml.dump({"rule_files": [f"{ROOT}/deploy/alerts.yml"], "tests": [case]})
    )
    run("promtool", "test", "rules", str(file))
