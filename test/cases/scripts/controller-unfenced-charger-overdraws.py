"""A charger that is measured above its limit counts at its maximum, also if it answers no fence (B19).

Charger hung receives nothing, and draws 20 A after its lease has ended. The depot's owner is killed meanwhile, but not with --control.
"""

import asyncio

from grants_support import IS_CONTROL
from testbed import make_depot, run_scenario, wait_until

RATING_AMPS = 40


async def check_overdraw(cluster):
    await cluster.install_depots([make_depot("north", RATING_AMPS, ["hung", "neighbour"], fallback_amps=0)])
    hung, neighbour = cluster.chargers.values()
    hung.set_demand(32)
    neighbour.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {20}, 10, "every limit is 20 A")
    await asyncio.sleep(3)
    hung.draw_amps, hung.ignores_limit, hung.downlink_loss = 20, True, 1
    if not IS_CONTROL:
        (await cluster.get_owner("north")).process.kill()
    await asyncio.sleep(50)
    load_amps = hung.get_draw_amps() + neighbour.get_draw_amps()
    print(f"expected at most {RATING_AMPS} A after 50 s, got {load_amps} A")
    return load_amps > RATING_AMPS


run_scenario(check_overdraw)
