"""A total does not add up the copies of one cut-off charger of a removed depot, and holds when that charger drains.

Eight depots are created after the removal. With --control the charger is not cut off.
"""

import asyncio
import time

from recovery_support import IS_CONTROL
from testbed import make_depot, run_scenario, wait_until

TOTAL_AMPS = 100
NEW_IDS = "cdefghij"


async def check_total(cluster):
    north = make_depot("north", 100, "a")
    await cluster.install_depots([north, make_depot("south", 100, "b", fallback_amps=16)])
    await cluster.call_api("PUT", "/v1/rules/feeder?wait=enforced", {"tier": "safety", "scope": {"fleet": True}, "total_max_amps": TOTAL_AMPS})
    cluster.chargers["a"].set_demand(32)
    await wait_until(lambda: cluster.get_amps() == {"a": 32, "b": 16}, 20, "a charges")
    start_time = time.time()
    cluster.chargers["b"].set_loss(0 if IS_CONTROL else 1)
    await cluster.call_api("DELETE", "/v1/depots/south?allow_loosening=true")
    for charger_id in reversed(NEW_IDS):
        await cluster.call_api("PUT", f"/v1/depots/{charger_id}", make_depot(charger_id, 100, charger_id))
    cluster.add_chargers({charger_id: {} for charger_id in NEW_IDS})
    for charger_id in NEW_IDS:
        cluster.chargers[charger_id].set_demand(32)
    await asyncio.sleep(20)
    await cluster.stop_node(await cluster.get_owner("j"))
    await asyncio.sleep(20)
    status, stopped_count = (await cluster.get_rule_status("feeder"))["status"], list(cluster.get_amps().values()).count(0)
    cluster.chargers["b"].set_loss(0)
    await wait_until(lambda: cluster.get_amps()["b"] == 0, 30, "b has drained")
    await asyncio.sleep(3)
    cluster.print_timeline(start_time)
    excess_seconds = cluster.measure_seconds(lambda amps: sum(amps.values()) > TOTAL_AMPS, start_time)
    stop_seconds = cluster.measure_seconds(lambda amps: amps["a"] == 0, start_time)
    print(f"{status} with {stopped_count} chargers at 0 A; a was stopped for {stop_seconds:.3f} s; the total was exceeded for {excess_seconds:.3f} s")
    return status != "enforced" or stopped_count > IS_CONTROL or stop_seconds or excess_seconds


run_scenario(check_total)
