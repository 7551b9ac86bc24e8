"""S13: a charger that has long been silent must drain from a renamed circuit, also while its site node is offline.

The silent charger holds a fallback of 16 A on the fuse "old". One edit gives its circuit the id "new", and a later one wires a
neighbor to "old". Both together must stay within that fuse's 32 A. --control leaves the uplink up.
"""

import time

from sites_support import IS_CONTROL, run_scenario, wait_until

RATING_AMPS, FALLBACK_AMPS = 32, 16


def make_depot(silent_circuit_id, neighbor_circuit_id):
    circuits = [{"id": "root", "rating_amps": 100}, *({"id": key, "parent": "root", "rating_amps": RATING_AMPS} for key in (silent_circuit_id, neighbor_circuit_id))]
    chargers = [{"id": "north-0", "circuit": silent_circuit_id, "max_amps": 32, "fallback_amps": FALLBACK_AMPS}, {"id": "north-1", "circuit": neighbor_circuit_id, "max_amps": 32}]
    return {"id": "north", "site_node": True, "offline_percent": 100, "circuits": circuits, "chargers": chargers}


def check_rename(fleet):
    fleet.wait_for_site("north")
    fleet.plug_vehicles("north", range(2))
    wait_until(lambda: fleet.get_limits("north") == [32, 32], 30, "both vehicles have 32 A")
    fleet.start_sampling()
    time.sleep(3)
    if not IS_CONTROL:
        fleet.cut_uplink("north")
    fleet.cluster.patch_charger("north-0", uplink_loss=1, downlink_loss=1)
    wait_until(lambda: fleet.get_limits("north")[0] == FALLBACK_AMPS, 40, "the silent charger is at its fallback")
    time.sleep(5)
    fleet.call_api("PATCH", "/v1/topology", {"depots": [make_depot("new", "other")]})
    depot = make_depot("new", "old")
    depot["circuits"].append({"id": "other", "parent": "root", "rating_amps": RATING_AMPS})
    fleet.call_api("PATCH", "/v1/topology?confirm_rewired=north-1", {"depots": [depot]})
    if not IS_CONTROL:
        fleet.repair_uplink("north")
    time.sleep(20)
    fleet.log(fleet.call_api("GET", "/v1/depots/north/status"))
    limits = fleet.get_limits("north")
    return sum(limits) <= RATING_AMPS, f"limits of the silent charger and its neighbor: expected at most {RATING_AMPS} A together, actual {limits}"


run_scenario([make_depot("old", "other")], check_rename)
