"""A panel of a depot whose site node is offline gets another id, under a total that was enforced. The vehicles of another depot must go on charging.

With --control, the edit adds a label instead.
"""

import time

from sites_support import IS_CONTROL, make_depot, run_scenario, wait_until

TOTAL_AMPS, VEHICLE_AMPS, VEHICLE_COUNT, WAIT_SECONDS = 120, 15, 4, 45


def make_north(panel_id, **fields):
    depot = make_depot("north", 10, charger={"circuit": panel_id}, site_node=True, offline_percent=100, **fields)
    depot["circuits"].append({"id": panel_id, "parent": "root", "rating_amps": 200})
    return depot


def rename_panel(fleet):
    for depot_id in ("north", "south"):
        fleet.wait_for_site(depot_id)
        fleet.plug_vehicles(depot_id, range(VEHICLE_COUNT))
    fleet.put_rule("feeder", tier="utility", scope={"fleet": True}, total_max_amps=TOTAL_AMPS)
    expected = [VEHICLE_AMPS] * VEHICLE_COUNT
    wait_until(lambda: fleet.get_limits("north")[:VEHICLE_COUNT] == fleet.get_limits("south") == expected, 30, f"all vehicles have {VEHICLE_AMPS} A")
    fleet.wait_until_enforced("feeder")
    time.sleep(3)
    fleet.cut_uplink("north")
    wait_until(lambda: fleet.get_summary("north").get("condition") == "offline", 20, "north is offline")
    fleet.call_api("PATCH", "/v1/topology", {"depots": [make_north("panel", labels={"region": "a"}) if IS_CONTROL else make_north("panel-a")]})
    time.sleep(WAIT_SECONDS)
    north_amps, south = sum(fleet.get_limits("north")), fleet.get_limits("south")
    fleet.log(fleet.get_rule_status("feeder")["budgets"])
    return min(south) >= 6, f"north has {north_amps} A of {TOTAL_AMPS} A: expected at least 6 A for each vehicle in south, actual {south}"


run_scenario([make_north("panel"), make_depot("south", VEHICLE_COUNT)], rename_panel, "--sites")
