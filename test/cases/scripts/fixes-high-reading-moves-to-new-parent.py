"""An edit that renames a circuit and adds a parent keeps the high reading on that circuit, or gets 409.

Circuit main has a rating of 100 A, a max_base_load_amps of 20 A and a reading of 70 A. One edit without
allow_loosening renames it to panel, below a new transformer of 400 A. --control renames it and adds no parent.
"""

import asyncio

from grants_support import IS_CONTROL
from testbed import Meter, make_depot, run_scenario, wait_until

RATING_AMPS, READING_AMPS = 100, 70


async def check_rename(cluster):
    depot = make_depot("north", RATING_AMPS, ["a", "b", "c"], max_base_load_amps=20)
    await cluster.install_depots([depot])
    meter = Meter(cluster, "north", "main", READING_AMPS)
    await asyncio.sleep(2)
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {10}, 10, "every limit is 10 A")

    depot["circuits"][0]["id"] = "panel"
    for charger in depot["chargers"]:
        charger["circuit"] = "panel"
    if not IS_CONTROL:
        depot["circuits"][0]["parent"] = "transformer"
        depot["circuits"].insert(0, {"id": "transformer", "rating_amps": 400})
    status, response = await cluster.send_request("PATCH", "/v1/topology", {"depots": [depot]})
    print(f"edit: HTTP {status}, {response}")
    if status not in (200, 409):
        raise RuntimeError(f"PATCH /v1/topology returned {status}")
    await asyncio.sleep(15)

    load_amps = meter.amps + sum(cluster.get_amps().values())
    print(f"limits plus base load 15 s after the edit (HTTP {status}): expected at most {RATING_AMPS} A, got {load_amps} A")
    return load_amps > RATING_AMPS


run_scenario(check_rename)
