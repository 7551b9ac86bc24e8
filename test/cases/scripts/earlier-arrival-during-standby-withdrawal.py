"""A vehicle that arrives while its charger's standby current is withdrawn is not stopped (P8)."""

import asyncio
import time

from testbed import make_depot, run_scenario, wait_until


async def check_arrival(cluster):
    # The outcome depends on message order, so four depots repeat the case.
    await cluster.install_depots([make_depot(f"depot{index}", 32, [f"a{index}", f"b{index}"], fallback_amps=6, min_pause_seconds=60) for index in range(4)])
    for charger in cluster.chargers.values():
        charger.delay_seconds = 0.1
    start_time = time.time()
    for index in range(4):
        cluster.chargers[f"b{index}"].set_demand(32)
        await asyncio.sleep(0.04 * (index + 1))
        cluster.chargers[f"a{index}"].set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {16}, 70)
    cluster.print_timeline(start_time)
    pause_seconds = [round(cluster.measure_seconds(lambda amps: amps[f"a{index}"] == 0, start_time), 1) for index in range(4)]
    print(f"vehicles that arrived at 6 A stopped for {pause_seconds} s although 16 A fit (expected 0)")
    return any(pause_seconds)


run_scenario(check_arrival)
