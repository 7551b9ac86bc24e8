"""A base load cannot leave its panel without a confirmation, also if the circuit between them is renamed.

Circuit hvac (40 A) is below feeder, which is below panel (80 A). The edit renames feeder, and puts it below main.
With --control it keeps its id.
"""

import asyncio
import sys

from testbed import run_scenario

IS_CONTROL = "--control" in sys.argv


def build_depot(feeder_id, feeder_parent_id):
    return {"id": "north", "chargers": [{"id": f"north-{index}", "circuit": "panel", "max_amps": 32} for index in range(3)],
            "circuits": [{"id": "main", "rating_amps": 200}, {"id": "panel", "parent": "main", "rating_amps": 80},
                         {"id": feeder_id, "parent": feeder_parent_id, "rating_amps": 63},
                         {"id": "hvac", "parent": feeder_id, "rating_amps": 63, "max_base_load_amps": 40}]}


async def check_rename(cluster):
    await cluster.install_depots([build_depot("feeder", "panel")])
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await asyncio.sleep(3)
    amps_before = 40 + sum(cluster.get_amps().values())
    status, _ = await cluster.send_request("PUT", "/v1/depots/north", build_depot("feeder" if IS_CONTROL else "building", "main"))
    await asyncio.sleep(4)
    print(f"expected 409, actual {status}; limits and base load on the 80 A panel went from {amps_before} to {40 + sum(cluster.get_amps().values())} A")
    return status != 409


run_scenario(check_rename, controller_count=1, gateway_count=1)
