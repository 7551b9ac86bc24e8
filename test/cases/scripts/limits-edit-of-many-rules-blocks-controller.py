"""P6: an edit of a depot with very many rules must delay no safety cut past 1 s, there or in another depot of its controller.

Three edits change only a label. A safety cut in each of two depots follows each edit. --control leaves the edits out.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from sites_support import IS_CONTROL, SetupError, make_depot, run_scenario, wait_until

RULE_COUNT, BATCH_SIZE, CHARGER_COUNT, EDIT_COUNT = int(os.environ.get("RULE_COUNT", 960_000)), 60_000, 300, 3
DEPOTS = [make_depot("large", CHARGER_COUNT, 10_000), *(make_depot(f"small{index}", EDIT_COUNT) for index in range(4))]


def measure_cut(fleet, charger_id):
    start_time, sim_url = time.monotonic(), fleet.cluster.description["sim_urls"][0]
    fleet.put_rule(f"cut-{charger_id}", tier="safety", scope={"charger": charger_id}, max_amps=0)
    wait_until(lambda: fleet.cluster.send_request("GET", f"/v1/chargers/{charger_id}", base_url=sim_url)[1]["active_amps"] == 0, 30, f"{charger_id} has 0 A")
    return round(time.monotonic() - start_time, 2)


def check_cuts(fleet):
    for depot in DEPOTS:
        fleet.plug_vehicles(depot["id"], range(EDIT_COUNT))
    for offset in range(0, RULE_COUNT, BATCH_SIZE):
        rules = [{"id": f"r{index}", "tier": "operator", "scope": {"charger": f"large-{index % CHARGER_COUNT}"}, "max_amps": 16} for index in range(offset, offset + BATCH_SIZE)]
        wait_until(lambda: fleet.send_request("POST", "/v1/rules:batch", {"put": rules})[0] == 200, 60, "the batch is saved")
    fleet.wait_until_enforced(f"r{RULE_COUNT - 1}", 60)
    time.sleep(5)
    owners = {depot["id"]: fleet.get_summary(depot["id"])["owner"] for depot in DEPOTS}
    neighbor_id = next((depot_id for depot_id in owners if depot_id != "large" and owners[depot_id] == owners["large"]), None)
    if neighbor_id is None or min(fleet.get_limits(neighbor_id)) == 0:
        raise SetupError(f"no charging depot shares the owner of the large one: {owners}")
    results = []
    with ThreadPoolExecutor(2) as executor:
        for index in range(EDIT_COUNT):
            if not IS_CONTROL:
                fleet.call_api("PATCH", "/v1/topology", {"depots": [{**DEPOTS[0], "labels": {"edit": str(index)}}]})
            time.sleep(0.05)
            results.append(list(executor.map(lambda depot_id: measure_cut(fleet, f"{depot_id}-{index}"), ("large", neighbor_id))))
            fleet.log("seconds of the cuts in the edited depot and in its neighbor:", results[-1], "owner:", fleet.get_summary("large").get("owner"), "was", owners["large"])
            time.sleep(6)
    own_seconds, neighbor_seconds = map(max, zip(*results))
    return max(own_seconds, neighbor_seconds) <= 1, f"slowest safety cut: expected at most 1 s, actual {own_seconds} s in the edited depot and {neighbor_seconds} s in another"


run_scenario(DEPOTS, check_cuts, "--controllers", "1")
