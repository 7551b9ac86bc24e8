"""An increase that follows a charger's step is not paced by min_increase_interval_seconds.

Four caps of 10 A last 2 s each, 4 s apart. They are scheduled, so the charger takes each as a step.
With --control they are saved and deleted at the same times instead.
"""

import asyncio
import sys
import time

from testbed import format_time, make_depot, run_scenario, wait_until

INTERVAL_SECONDS = 60


async def run_test(cluster):
    await cluster.install_depots([make_depot("north", 64, ["north-1"], min_increase_interval_seconds=INTERVAL_SECONDS)])
    charger, start_time = cluster.chargers["north-1"], time.time()
    charger.set_demand(32)
    await wait_until(lambda: charger.get_amps() == 32, 10, "the vehicle charges at 32 A")
    rule = {"tier": "utility", "scope": {"depot": "north"}, "max_amps": 10}
    for _ in range(4):
        if "--control" in sys.argv:
            await asyncio.sleep(2)
            await cluster.call_api("PUT", "/v1/rules/cap", rule)
            await asyncio.sleep(2)
            await cluster.call_api("DELETE", "/v1/rules/cap")
            await asyncio.sleep(2)
        else:
            await cluster.call_api("PUT", "/v1/rules/cap", {**rule, "start_time": format_time(time.time() + 2), "end_time": format_time(time.time() + 4)})
            await asyncio.sleep(6)
    cluster.print_timeline(start_time)
    limits = [amps["north-1"] for _, amps in cluster.samples if amps]
    increase_count = sum(later > earlier for earlier, later in zip(limits, limits[1:]))
    print(f"expected: 1 increase within {INTERVAL_SECONDS} s; got: {increase_count} in {time.time() - start_time:.0f} s")
    return increase_count > 1


run_scenario(run_test)
