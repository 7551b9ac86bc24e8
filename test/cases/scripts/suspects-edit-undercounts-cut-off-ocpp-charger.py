#!/usr/bin/env python3
"""After an edit of an OCPP charger's encoding, its old profile counts at what it now permits.

In each depot, charger a is cut off with the profile for 16 A. The admin corrects one field, with which that profile permits
more current, and then saves a safety cap of 32 A. --control makes the edits before the chargers first connect.
"""

import time

from ocpp_harness import make_charger, start_cluster, wait_until
from recovery_support import IS_CONTROL, ConformingStation, run_in_network_namespace

CAP_AMPS = 32
# The ocpp fields of charger a before the edit, and the edit's depot, charger and ocpp fields.
CASES = {
    "connectors": ({}, {}, {"min_amps": 12}, {"connectors": 2}),
    "efficiency": ({"unit": "W", "output": "dc", "efficiency_percent": 95}, {}, {}, {"efficiency_percent": 70}),
    "voltage": ({"unit": "W", "output": "dc"}, {"voltage": 230}, {}, {}),
    "phases": ({"unit": "W", "output": "dc"}, {}, {"phases": [1]}, {}),
}


def compute_permitted_amps(station, depot):
    """Invert the formulas of docs/ocpp.md for the station's profile and the stored depot."""
    charger = depot["chargers"][0]
    amps = station.get_purpose_limit("MaxProfile") * charger["ocpp"].get("connectors", 1)
    if charger["ocpp"].get("unit") == "W":
        amps /= len(charger.get("phases", [1, 2, 3])) * 0.9 * depot.get("voltage", 230) * charger["ocpp"].get("efficiency_percent", 90) / 100
    return min(round(amps), charger["max_amps"])


def check_edits():
    with start_cluster() as cluster:
        stations, neighbors, loads = {}, {}, {}

        def get_depot(depot_id):
            return cluster.send_request("GET", f"/v1/depots/{depot_id}")[1]

        def put_depot(depot, rewired_id=None):
            confirmation = f"confirm_rewired={rewired_id}" if rewired_id else ""
            codes = [cluster.send_request("PUT", f"/v1/depots/{depot['id']}?{confirmation}", depot)[0]]
            if codes == [409]:
                codes.append(cluster.send_request("PUT", f"/v1/depots/{depot['id']}?allow_loosening=true&{confirmation}", depot)[0])
            if codes[-1] != 200:
                raise RuntimeError(f"PUT of depot {depot['id']} returned {codes}")
            return codes

        def edit_depots():
            for depot_id, (_, depot_fields, charger_fields, ocpp_fields) in CASES.items():
                depot = get_depot(depot_id) | depot_fields
                depot["chargers"][0] |= charger_fields
                depot["chargers"][0]["ocpp"] |= ocpp_fields
                rewired_id = f"{depot_id}-a" if "phases" in charger_fields and not IS_CONTROL else None
                print(f"{depot_id}: the edit returned {put_depot(depot, rewired_id)}")

        for depot_id, (ocpp, _, charger_fields, _) in CASES.items():
            cluster.add_depot(depot_id, CAP_AMPS, [make_charger(f"{depot_id}-a", ocpp, **charger_fields if IS_CONTROL else {}), make_charger(f"{depot_id}-b")])
        put_depot(get_depot("voltage") | {"voltage": 400})
        if IS_CONTROL:
            edit_depots()
        for depot_id in CASES:
            stations[depot_id], neighbors[depot_id] = (ConformingStation(cluster, f"{depot_id}-{suffix}", plugged_connectors={1}) for suffix in "ab")
        for depot_id in CASES:
            wait_until(lambda: neighbors[depot_id].get_amps() == 16 and stations[depot_id].get_purpose_limit("MaxProfile")
                       and compute_permitted_amps(stations[depot_id], get_depot(depot_id)) == 16, 40, f"the chargers of {depot_id} have 16 A")
        time.sleep(5)
        for station in stations.values():
            station.is_online = False
        time.sleep(3)

        if not IS_CONTROL:
            edit_depots()
        for depot_id in CASES:
            cluster.put_cap(depot_id, CAP_AMPS)
        time.sleep(20)
        for depot_id in CASES:
            permitted_amps, is_enforced = compute_permitted_amps(stations[depot_id], get_depot(depot_id)), cluster.is_cap_enforced(depot_id)
            print(f"{depot_id}: {permitted_amps} + {neighbors[depot_id].get_amps()} A, is_enforced={is_enforced}")
            if is_enforced:
                loads[depot_id] = permitted_amps + neighbors[depot_id].get_amps()
        print(f"expected at most {CAP_AMPS} A under each enforced cap; got {loads}")
        return max(loads.values(), default=0) > CAP_AMPS


run_in_network_namespace(check_edits)
