#!/usr/bin/env python3
"""The cap history of a rule with a charger scope loses a recorded excess when the charger is removed.

The charger is moved from depot east to depot west after the rule is saved. Its cap is then exceeded in
west, and the history shows that. With --control the charger is in west from the start.
"""

import asyncio
import sys

from testbed import make_depot, run_scenario, wait_until


def make_depots(depot_id):
    return [make_depot(name, 100, [f"{name}-1"] + ["mobile"] * (name == depot_id)) for name in ("east", "west")]


async def print_history(cluster, title):
    history = await cluster.call_api("GET", "/v1/rules/cable/history")
    print(title, [(interval["depot"], interval["state"], interval["start"][14:21], interval["end"][14:21]) for interval in history["intervals"]])
    print("   ", *history["summary"]["text"])
    return history["summary"]["lasting_excesses"]["seconds"]


async def run_test(cluster):
    await cluster.install_depots(make_depots("west" if "--control" in sys.argv else "east"))
    charger = cluster.chargers["mobile"]
    charger.set_demand(32)
    rule = {"tier": "safety", "scope": {"charger": "mobile"}, "max_percent": 100}
    await cluster.call_api("PUT", "/v1/rules/cable?wait=enforced", rule)
    depots = make_depots("west")
    await cluster.call_api("PUT", "/v1/topology" + ("" if "--control" in sys.argv else "?confirm_rewired=mobile"), {"depots": depots})
    await asyncio.sleep(3)
    await wait_until(lambda: charger.get_amps() == 32, 20, "mobile charges at 32 A in west")

    charger.set_loss(1)
    depots[1]["chargers"][1]["max_amps"] = 10
    await cluster.call_api("PUT", "/v1/topology", {"depots": depots})
    await asyncio.sleep(10)
    charger.set_loss(0)
    await wait_until(lambda: charger.get_amps() <= 10, 20, "mobile is within its cap of 10 A")
    await asyncio.sleep(5)
    before_seconds = await print_history(cluster, "before the removal:")
    if before_seconds < 5:
        raise RuntimeError(f"the history has an excess of {before_seconds} s, expected about 10 s")

    await cluster.call_api("PUT", "/v1/topology?allow_removal=true&allow_loosening=true", {"depots": make_depots(None)})
    await asyncio.sleep(5)
    after_seconds = await print_history(cluster, "after the removal:")
    print(f"expected: the excess of {before_seconds:.1f} s stays in the history; got: {after_seconds:.1f} s")
    return after_seconds < before_seconds - 1


run_scenario(run_test)
