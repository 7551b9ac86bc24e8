#!/usr/bin/env python3
"""min_pause_seconds and min_increase_interval_seconds outlast a move of the charger to another depot.

A rule stops two chargers for a second, one with each setting at 60 s. Both are then moved to an existing depot.
--control moves them to another circuit of their own depot.
"""

import asyncio
import time

from grants_support import IS_CONTROL
from testbed import make_depot, run_scenario, wait_until


async def check_move(cluster):
    north, south = make_depot("north", 100, ["stays", "paused", "paced"]), make_depot("south", 100, ["other"])
    north["circuits"].append({"id": "panel", "parent": "main", "rating_amps": 100})
    north["chargers"][1]["min_pause_seconds"] = north["chargers"][2]["min_increase_interval_seconds"] = 60
    await cluster.install_depots([north, south])
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {32}, 10, "every limit is 32 A")
    stop_time = time.time()
    await cluster.call_api("PUT", "/v1/rules/stop?wait=enforced", {"tier": "operator", "scope": {"depot": "north"}, "max_amps": 0})
    await asyncio.sleep(1)
    await cluster.call_api("DELETE", "/v1/rules/stop")
    await asyncio.sleep(2)

    if IS_CONTROL:
        north["chargers"][1]["circuit"] = north["chargers"][2]["circuit"] = "panel"
    else:
        north["chargers"], south["chargers"] = north["chargers"][:1], south["chargers"] + north["chargers"][1:]
    await cluster.call_api("PATCH", "/v1/topology?confirm_rewired=paused,paced", {"depots": [north, south]})
    await asyncio.sleep(10)
    cluster.print_timeline(stop_time)
    amps = [cluster.chargers[charger_id].get_amps() for charger_id in ("paused", "paced")]
    print(f"limits of paused and paced {time.time() - stop_time:.0f} s after the stop: expected [0, 0] A, got {amps} A")
    return any(amps)


run_scenario(check_move)
