"""The rename of a circuit needs a confirmation if it raises the rating or the overload of that circuit.

Circuit main has one panel with all chargers. The panel's own values must not pass for those of main under its new id.
With --control the same values change while main keeps its id.
"""

import asyncio
import sys

from testbed import Meter, run_scenario

IS_CONTROL = "--control" in sys.argv
NEW_ROOT_ID = "main" if IS_CONTROL else "transformer"
# Each variant has the fields of main before and after the edit, and those of the panel.
VARIANTS = {
    "rating": ({}, {"rating_amps": 1000}, {}),
    "overload": ({"max_base_load_amps": 60, "max_overload_percent": 0}, {"max_base_load_amps": 60}, {"max_overload_percent": 0}),
}


def build_depot(depot_id, root_id, root_fields, panel_fields):
    return {"id": depot_id, "circuits": [{"id": root_id, "rating_amps": 100, **root_fields}, {"id": "panel", "parent": root_id, "rating_amps": 90, **panel_fields}],
            "chargers": [{"id": f"{depot_id}-{index}", "circuit": "panel", "max_amps": 32} for index in range(3)]}


async def check_renames(cluster):
    await cluster.install_depots([build_depot(name, "main", before, panel) for name, (before, _, panel) in VARIANTS.items()])
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    meter = Meter(cluster, "overload", "main", 5)
    await asyncio.sleep(4)

    def get_worst_case_amps():
        return 60 + sum(amps for charger_id, amps in cluster.get_amps().items() if charger_id.startswith("overload"))

    amps_before, statuses, meter.amps = get_worst_case_amps(), {}, None
    for name, (_, after, panel) in VARIANTS.items():
        statuses[name], _ = await cluster.send_request("PUT", f"/v1/depots/{name}", build_depot(name, NEW_ROOT_ID, after, panel))
    meter = Meter(cluster, "overload", NEW_ROOT_ID if statuses["overload"] == 200 else "main", 5)
    await asyncio.sleep(12)
    print(f"expected 409 for each edit, actual {statuses}; limits and maximum base load on the 100 A root went from {amps_before} to {get_worst_case_amps()} A")
    return set(statuses.values()) != {409}


run_scenario(check_renames, controller_count=1, gateway_count=1)
