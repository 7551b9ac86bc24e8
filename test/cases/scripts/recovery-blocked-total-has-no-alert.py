"""A safety total that stays blocked must raise AmpgrantCapNotEnforced.

Two depots have a base load of 40 A each, under a total of 60 A. With --control the same total is blocked by
the fallbacks of unreachable chargers instead. The script looks for a series above 60 in every ampgrant_*_seconds
gauge whose name has "over_cap" or "blocked", on every node.
"""

import asyncio
import re

from recovery_support import IS_CONTROL, run_cli, set_link
from testbed import METRICS_PORT, OPENER, Meter, make_depot, run_scenario

ALERT_SECONDS = 60


async def check_alert(cluster):
    fields = {"fallback_amps": 32} if IS_CONTROL else {"max_base_load_amps": 40}
    await cluster.install_depots([make_depot("north", 100, "ab", **fields), make_depot("south", 100, "cd", **fields)])
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await asyncio.sleep(1)
    if IS_CONTROL:
        for charger_id in "ac":
            set_link(cluster.chargers[charger_id], False)
    else:
        cluster.meters = [Meter(cluster, depot_id, "main", 40) for depot_id in ("north", "south")]
    await cluster.call_api("PUT", "/v1/rules/feeder", {"tier": "safety", "scope": {"fleet": True}, "total_max_amps": 60})
    await asyncio.sleep(ALERT_SECONDS + 10)

    print((await run_cli(cluster, "status")).stdout + (await run_cli(cluster, "rule", "history", "feeder")).stdout)
    lines = [line for node in cluster.nodes for line in OPENER.open(f"http://{node.host}:{METRICS_PORT}/metrics", timeout=10).read().decode().splitlines()]
    firing_series = [line for line in lines if re.match(r"ampgrant_\w*(over_cap|blocked)\w*_seconds[ {]", line) and float(line.split()[-1]) > ALERT_SECONDS]
    status = (await cluster.get_rule_status("feeder"))["status"]
    print("series with the label depot:", [line for line in lines if 'depot="' in line])
    print(f"expected a series above {ALERT_SECONDS} s for a blocked total; got status={status} and {len(firing_series)} such series")
    return status == "blocked" and not firing_series


run_scenario(check_alert)
