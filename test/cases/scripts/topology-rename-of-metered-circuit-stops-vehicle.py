"""P8: a pure rename of a metered circuit must stop no vehicle, if the meter reports under the new id within a second.

The valid reading leaves room for four vehicles, and the worst case for three. --control changes a label instead of the id.
"""

import asyncio
import sys
import time

from testbed import Meter, make_depot, run_scenario, wait_until

IS_CONTROL = "--control" in sys.argv


async def check_rename(cluster):
    depot = make_depot("north", 60, ["a", "b", "c", "d"], max_base_load_amps=40, min_pause_seconds=60)
    await cluster.install_depots([depot])
    meter = Meter(cluster, "north", "main", 4)
    await asyncio.sleep(2)
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: min(cluster.get_amps().values()) >= 6, 20, "all vehicles charge")
    await asyncio.sleep(3)
    start_time, circuit_id = time.time(), "main" if IS_CONTROL else "transformer"
    depot["circuits"][0]["id"], depot["labels"] = circuit_id, {"edited": "yes"}
    for charger in depot["chargers"]:
        charger["circuit"] = circuit_id
    await cluster.call_api("PATCH", "/v1/topology", {"depots": [depot]})
    if not IS_CONTROL:
        meter.amps = None
        await asyncio.sleep(0.5)
        meter = Meter(cluster, "north", circuit_id, 4)
    await asyncio.sleep(10)
    cluster.print_timeline(start_time)
    stop_seconds = cluster.measure_seconds(lambda amps: 0 in amps.values(), start_time)
    print(f"a vehicle was stopped for {stop_seconds:.1f} s of the 10 s after the edit (expected 0)")
    return stop_seconds > 0


run_scenario(check_rename)
