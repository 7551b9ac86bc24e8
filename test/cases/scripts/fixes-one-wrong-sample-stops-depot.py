"""One wrong measured_amps of a 32 A charger stops no neighbour.

Four 32 A chargers draw 32 A each on a rating of 200 A. One Status of charger faulty has a measured_amps of 200,
and all later ones are right. --control reports 201 A, which is above the rating and so counts as implausible.
"""

import asyncio

from grants_support import IS_CONTROL
from testbed import make_depot, run_scenario, wait_until


async def check_sample(cluster):
    await cluster.install_depots([make_depot("north", 200, ["faulty", "a", "b", "c"])])
    for charger in cluster.chargers.values():
        charger.draw_amps = 32
        charger.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {32}, 10, "every limit is 32 A")
    await asyncio.sleep(11)

    faulty, *neighbours = cluster.chargers.values()
    faulty.draw_amps, faulty.ignores_limit = 201 if IS_CONTROL else 200, True
    faulty.send_status()
    faulty.draw_amps, faulty.ignores_limit = 32, False
    await asyncio.sleep(15)

    report = await cluster.call_api("GET", "/v1/chargers/faulty/explanation")
    print("faulty:", {field: report.get(field) for field in ("limit_amps", "measured_amps", "exposure_amps", "fault")})
    limits = [neighbour.get_amps() for neighbour in neighbours]
    print(f"neighbours' limits 15 s after the sample: expected [32, 32, 32], got {limits}; faulty counts at {report.get('exposure_amps')} A")
    return limits != [32] * 3


run_scenario(check_sample)
