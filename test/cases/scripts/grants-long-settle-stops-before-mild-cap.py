"""A scheduled cap that leaves room for all vehicles stops none, whatever their settle_seconds.

Two native chargers with settle_seconds of 60 hold 32 A each. A cap of 60 A starts in 75 s.
--control uses settle_seconds of 30.
"""

import asyncio
import time

from grants_support import IS_CONTROL
from testbed import format_time, make_depot, run_scenario, wait_until


async def check_scheduled_cap(cluster):
    await cluster.install_depots([make_depot("north", 100, "ab", settle_seconds=30 if IS_CONTROL else 60)])
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {32}, 10, "every limit is 32 A")
    save_time = time.time()
    start_time = save_time + 75
    await cluster.call_api("PUT", "/v1/rules/tariff", {"tier": "utility", "scope": {"depot": "north"}, "max_amps": 60, "start_time": format_time(start_time)})
    await asyncio.sleep(78)
    cluster.print_timeline(save_time, start_time)
    stop_seconds = cluster.measure_seconds(lambda amps: 0 in amps.values(), save_time)
    print(f"time with a vehicle at 0 A: expected 0 s, got {stop_seconds:.1f} s")
    return stop_seconds > 0


run_scenario(check_scheduled_cap)
