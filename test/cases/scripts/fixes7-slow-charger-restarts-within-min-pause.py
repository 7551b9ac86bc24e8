"""A vehicle that a step has stopped stays at 0 A for min_pause_seconds, also if its charger is slow (B17).

Each charger takes 2.5 s to apply a grant, and its cap of 0 A is deleted 1 to 4 s before the start.
With --control the chargers take 0.4 s.
"""

import asyncio
import time

from grants_support import IS_CONTROL
from testbed import format_time, make_depot, run_scenario, wait_until


async def check_pauses(cluster):
    depot_ids = [f"d{index}" for index in range(13)]
    await cluster.install_depots([make_depot(depot_id, 60, [depot_id], min_pause_seconds=30) for depot_id in depot_ids])
    for charger in cluster.chargers.values():
        charger.delay_seconds = 0.4 if IS_CONTROL else 2.5
        charger.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {32}, 30, "every limit is 32 A")
    await asyncio.sleep(20)

    async def has_short_pause(index, depot_id):
        start_time = time.time() + 20
        rule = {"tier": "utility", "scope": {"depot": depot_id}, "max_amps": 0, "start_time": format_time(start_time)}
        await cluster.call_api("PUT", f"/v1/rules/{depot_id}", rule)
        await asyncio.sleep(start_time - 1 - index / 4 - time.time())
        await cluster.call_api("DELETE", f"/v1/rules/{depot_id}")
        await asyncio.sleep(10)
        limits = [amps[depot_id] for sample_time, amps in cluster.samples if sample_time > start_time - 10]
        return 0 in limits and any(limits[limits.index(0):])

    restart_count = sum(await asyncio.gather(*(has_short_pause(*entry) for entry in enumerate(depot_ids))))
    print(f"{restart_count} of {len(depot_ids)} vehicles restarted within min_pause_seconds")
    return restart_count


run_scenario(check_pauses)
