"""An enforced total stays enforced, and has no excess in its history, when one of a depot's two meters stops.

The chargers have a delay of 100 ms in each direction. The base load stays at 10 A, and its maximum is 60 A.
--control stops both meters.
"""

import asyncio
import time
from datetime import datetime

from grants_support import IS_CONTROL
from testbed import Meter, make_depot, run_scenario


async def check_total(cluster):
    north = make_depot("north", 200, "abc", max_base_load_amps=60)
    north["circuits"].append({"id": "office", "parent": "main", "rating_amps": 100, "max_base_load_amps": 10})
    await cluster.install_depots([north, make_depot("south", 100, "def")])
    for charger in cluster.chargers.values():
        charger.delay_seconds = 0.1
        charger.set_demand(32)
    meters = [Meter(cluster, "north", "main", 10), Meter(cluster, "north", "office", 5)]
    await asyncio.sleep(3)
    await cluster.call_api("PUT", "/v1/rules/feeder", {"tier": "utility", "scope": {"fleet": True}, "total_max_amps": 150})
    await asyncio.sleep(5)
    if (await cluster.get_rule_status("feeder"))["status"] != "enforced":
        raise TimeoutError("the total is not enforced after 5 s")

    stop_time, statuses = time.time(), set()
    for meter in meters if IS_CONTROL else meters[:1]:
        meter.amps = None
    while time.time() < stop_time + 15:
        statuses.add((await cluster.get_rule_status("feeder"))["status"])
        await asyncio.sleep(0.02)
    excesses = [interval for interval in (await cluster.call_api("GET", "/v1/rules/feeder/history"))["intervals"]
                if interval["state"] == "exceeded" and interval["depot"] == "north" and datetime.fromisoformat(interval["start"]).timestamp() > stop_time]
    cluster.print_timeline(stop_time, meters[0].readings[-1]["send_time"])
    print(*excesses[:1])
    print(f"expected only enforced and no excess, got {sorted(statuses)} and {len(excesses)} exceeded intervals")
    return "blocked" in statuses or bool(excesses)


run_scenario(check_total)
