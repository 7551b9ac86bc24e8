"""The preview of an edit must name the vehicles that it stops. The edit renames a circuit and sets its meter_period_seconds.

--control changes the circuit's rating instead of its period.
"""

import asyncio
import sys
import time

from testbed import make_depot, run_scenario, wait_until

IS_CONTROL = "--control" in sys.argv


async def check_preview(cluster):
    depot = make_depot("north", 100, ["a", "b"], max_base_load_amps=20, min_pause_seconds=60)
    depot["circuits"][0]["meter_period_seconds"] = 10
    await cluster.install_depots([depot])
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {32}, 20, "both vehicles have 32 A")
    await asyncio.sleep(2)
    depot["circuits"][0].update({"id": "transformer", **({"rating_amps": 99} if IS_CONTROL else {"meter_period_seconds": 5})})
    for charger in depot["chargers"]:
        charger["circuit"] = "transformer"
    preview = await cluster.call_api("POST", "/v1/topology:preview", {"depots": [depot]})
    start_time = time.time()
    await cluster.call_api("PATCH", "/v1/topology", {"depots": [depot]})
    await asyncio.sleep(5)
    stopped_ids = [key for key in cluster.chargers if cluster.measure_seconds(lambda amps: amps[key] == 0, start_time) > 0]
    named_ids = [key for key in cluster.chargers if f"'{key}'" in str(preview)]
    print(preview)
    print(f"the edit stopped {stopped_ids}, and its preview named {named_ids}")
    return stopped_ids != named_ids


run_scenario(check_preview)
