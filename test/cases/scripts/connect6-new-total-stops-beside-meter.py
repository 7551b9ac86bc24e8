"""A new total stops vehicles in an unmetered depot, although every minimum fits beside the other depot's reading, and its dry run pauses none."""

import asyncio
import sys
import time

from testbed import Meter, make_depot, run_scenario, wait_until

IS_CONTROL = "--control" in sys.argv
MIN_PAUSE_SECONDS = 20


async def check_stops(cluster):
    await cluster.install_depots([make_depot("metered", 250, ["m1", "m2", "m3", "m4"], max_base_load_amps=100, min_pause_seconds=MIN_PAUSE_SECONDS),
                                  make_depot("plain", 250, ["p1", "p2", "p3", "p4"], min_pause_seconds=MIN_PAUSE_SECONDS)])
    Meter(cluster, "metered", "main", 20)
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {32}, 20, "every vehicle gets 32 A")
    await asyncio.sleep(3)
    rule = {"tier": "utility", "scope": {"fleet": True}, "total_max_amps": 130}
    if IS_CONTROL:  # The depots have reported on a total before it binds.
        await cluster.call_api("PUT", "/v1/rules/total", {**rule, "total_max_amps": 1000})
        await asyncio.sleep(3)
    preview = await cluster.call_api("PUT", "/v1/rules/total?dry_run=true", rule)
    start_time = time.time()
    await cluster.call_api("PUT", "/v1/rules/total", rule)
    await asyncio.sleep(MIN_PAUSE_SECONDS + 5)
    cluster.print_timeline(start_time)
    stop_seconds = cluster.measure_seconds(lambda amps: 0 in amps.values(), start_time)
    print(f"the dry run pauses {preview.get('paused_count', 0)} vehicles; a vehicle was at 0 A for {stop_seconds:.1f} s; final limits: {cluster.get_amps()}")
    return stop_seconds > 0


run_scenario(check_stops, gateway_count=2)
