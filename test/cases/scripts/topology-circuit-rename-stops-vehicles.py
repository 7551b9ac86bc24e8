"""A circuit that only gets another id stops none of its vehicles (P8)."""

import asyncio
import time

from testbed import make_depot, run_scenario, wait_until


async def check_rename(cluster):
    depot = make_depot("north", 32, ["a", "b"], min_pause_seconds=60)
    await cluster.install_depots([depot])
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {16}, 20, "both vehicles have 16 A")
    await asyncio.sleep(2)
    start_time = time.time()
    depot["circuits"][0]["id"] = "transformer"
    for charger in depot["chargers"]:
        charger["circuit"] = "transformer"
    await cluster.call_api("PATCH", "/v1/topology", {"depots": [depot]})
    await asyncio.sleep(5)
    cluster.print_timeline(start_time)
    stop_seconds = cluster.measure_seconds(lambda amps: 0 in amps.values(), start_time)
    print(f"a vehicle was stopped for {stop_seconds:.1f} s after the rename (expected 0)")
    return stop_seconds > 0


run_scenario(check_rename)
