"""A circuit with a base load and no charger cannot leave its parent without a confirmation, also if one of the two is renamed.

Circuit hvac (40 A) is below panel (80 A), and the edit puts it below main. With --control both circuits keep their ids.
"""

import asyncio
import sys

from testbed import run_scenario

IS_CONTROL = "--control" in sys.argv


def build_depot(depot_id, panel_id, load_id, load_parent_id):
    return {"id": depot_id, "chargers": [{"id": f"{depot_id}-{index}", "circuit": panel_id, "max_amps": 32} for index in range(3)],
            "circuits": [{"id": "main", "rating_amps": 200}, {"id": panel_id, "parent": "main", "rating_amps": 80},
                         {"id": load_id, "parent": load_parent_id, "rating_amps": 63, "max_base_load_amps": 40}]}


async def check_renames(cluster):
    new_ids = {"renamed-load": ("panel", "heating"), "renamed-panel": ("panel-a", "hvac")}
    await cluster.install_depots([build_depot(depot_id, "panel", "hvac", "panel") for depot_id in new_ids])
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await asyncio.sleep(3)

    def list_panel_amps():
        return [40 + sum(amps for charger_id, amps in cluster.get_amps().items() if charger_id.startswith(depot_id)) for depot_id in new_ids]

    amps_before, statuses = list_panel_amps(), {}
    for depot_id, ids in new_ids.items():
        statuses[depot_id], _ = await cluster.send_request("PUT", f"/v1/depots/{depot_id}", build_depot(depot_id, *(("panel", "hvac") if IS_CONTROL else ids), "main"))
    await asyncio.sleep(8)
    print(f"expected 409 for each edit, actual {statuses}; limits and base load on the 80 A panels went from {amps_before} to {list_panel_amps()} A")
    return set(statuses.values()) != {409}


run_scenario(check_renames, controller_count=1, gateway_count=1)
