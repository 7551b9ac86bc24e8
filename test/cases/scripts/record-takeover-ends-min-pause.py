"""A takeover restarts a vehicle within its min_pause_seconds.

A cap of 0 A stops the vehicle and is deleted. 5 s later the depot's owner gets SIGTERM, as in a rolling
restart. With --control the owner keeps running.
"""

import asyncio
import signal
import sys
import time

from testbed import make_depot, run_scenario, wait_until

MIN_PAUSE_SECONDS = 30


async def run_test(cluster):
    await cluster.install_depots([make_depot("north", 64, ["north-1"], min_pause_seconds=MIN_PAUSE_SECONDS)])
    charger = cluster.chargers["north-1"]
    charger.set_demand(32)
    await wait_until(lambda: charger.get_amps() == 32, 10, "the vehicle charges at 32 A")
    await cluster.call_api("PUT", "/v1/rules/stop", {"tier": "operator", "scope": {"depot": "north"}, "max_amps": 0})
    await wait_until(lambda: charger.get_amps() == 0, 10, "the vehicle stops")
    stop_time = time.time()
    await cluster.call_api("DELETE", "/v1/rules/stop")
    await asyncio.sleep(5)
    print((await cluster.call_api("GET", "/v1/chargers/north-1/explanation"))["explanation"])
    if "--control" not in sys.argv:
        await cluster.stop_node(await cluster.get_owner("north"), signal.SIGTERM)
    await wait_until(lambda: charger.get_amps() > 0, MIN_PAUSE_SECONDS + 20, "the vehicle starts again")
    pause_seconds = cluster.measure_seconds(lambda amps: amps["north-1"] == 0, stop_time)
    print(f"expected: a pause of at least {MIN_PAUSE_SECONDS} s; got: {pause_seconds:.1f} s")
    return pause_seconds < MIN_PAUSE_SECONDS - 1


run_scenario(run_test)
