"""The dry run of a safety cap says that no vehicle stops, and saving it stops one beside a settling charger.

Two vehicles draw 32 A each, and one charger has the settle_seconds of 15 that is the default on OCPP. A safety
cap of 36 A is previewed and saved. With --control no charger has settle_seconds.
"""

import asyncio
import sys
import time

from testbed import make_depot, run_scenario, wait_until


async def run_test(cluster):
    depot = make_depot("north", 64, ["north-1", "north-2"])
    depot["chargers"][0]["settle_seconds"] = 0 if "--control" in sys.argv else 15
    await cluster.install_depots([depot])
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {32}, 10, "both vehicles charge at 32 A")
    await asyncio.sleep(1)
    rule = {"tier": "safety", "scope": {"depot": "north"}, "max_amps": 36}
    preview = await cluster.call_api("PUT", "/v1/rules/cap?dry_run=true", rule)
    print("dry run:", preview)
    save_time = time.time()
    await cluster.call_api("PUT", "/v1/rules/cap", rule)
    await wait_until(lambda: set(cluster.get_amps().values()) == {18}, 25, "both vehicles charge at 18 A")
    cluster.print_timeline(save_time)
    stopped_seconds = cluster.measure_seconds(lambda amps: 0 in amps.values(), save_time)
    print(f"the dry run had paused_count {preview.get('paused_count', 0)}; saving stopped a vehicle for {stopped_seconds:.1f} s")
    return stopped_seconds > 1 and not preview.get("paused_count")


run_scenario(run_test)
