"""A site restarts while one of its chargers is cut off, and a vehicle then waits there. Another depot's base load is raised.

The reachable chargers must be cut until the safety total holds. With --control, no vehicle waits in the site's depot.
"""

import time

from sites_support import IS_CONTROL, make_depot, run_scenario, wait_until

TOTAL_AMPS, SILENT_AMPS, NORTH_MIN_AMPS, SOUTH_MIN_AMPS, BASE_LOAD_AMPS, TIMEOUT_SECONDS = 58, 28, 20, 6, 24, 10


def raise_base_load_beside_closed_site(fleet):
    for depot_id in ("north", "south"):
        fleet.wait_for_site(depot_id)
    fleet.plug_vehicles("north", [0])
    fleet.plug_vehicles("south", range(5))
    fleet.put_rule("feeder", tier="safety", scope={"fleet": True}, total_max_amps=TOTAL_AMPS)
    fleet.wait_until_enforced("feeder", 90)
    expected = [SILENT_AMPS, 0] + [SOUTH_MIN_AMPS] * 5
    wait_until(lambda: fleet.get_limits("north") + fleet.get_limits("south") == expected, 60, f"the limits are {expected}")
    fleet.start_sampling(0.1)
    time.sleep(3)
    fleet.cluster.patch_charger("north-0", uplink_loss=1, downlink_loss=1)
    site = fleet.get_site("north")
    fleet.stop_node(site)
    time.sleep(3)
    fleet.start_node(site)
    wait_until(lambda: fleet.get_summary("north").get("owner") == "site-north", 30, "the site node owns the depot north")
    time.sleep(5)
    if not IS_CONTROL:
        fleet.plug_vehicles("north", [1])
    time.sleep(3)
    south = fleet.call_api("GET", "/v1/depots/south")
    south["circuits"][0]["max_base_load_amps"] = BASE_LOAD_AMPS
    fleet.call_api("PUT", "/v1/depots/south", south)
    fleet.log("saved the base load")
    time.sleep(TIMEOUT_SECONDS)
    north_limits, south_limits = fleet.get_limits("north"), fleet.get_limits("south")
    fleet.log(fleet.get_rule_status("feeder"))
    sum_amps = sum(north_limits) + sum(south_limits) + BASE_LOAD_AMPS
    return sum_amps <= TOTAL_AMPS, (f"{TIMEOUT_SECONDS} s after the edit: expected at most {TOTAL_AMPS} A, actual {sum_amps} A "
                                    f"(north {north_limits}, south {south_limits}, base load {BASE_LOAD_AMPS} A)")


north = make_depot("north", 2, charger={"min_amps": NORTH_MIN_AMPS})
north["chargers"][0].update(min_amps=SILENT_AMPS)
run_scenario([north, make_depot("south", 5)], raise_base_load_beside_closed_site, "--sites")
