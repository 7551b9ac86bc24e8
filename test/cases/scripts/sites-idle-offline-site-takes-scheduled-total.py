"""A total is scheduled over a depot with a site node and no vehicles, and a central depot. The site goes offline a minute before the start.
The central depot's vehicles must go on charging after the start.

With --control, the site stays online.
"""

import time

from sites_support import IS_CONTROL, format_time, make_depot, run_scenario, wait_until

TOTAL_AMPS, VEHICLE_COUNT, LEAD_SECONDS, WAIT_SECONDS = 120, 4, 75, 20


def start_total(fleet):
    for depot_id in ("north", "south"):
        fleet.wait_for_site(depot_id)
    fleet.call_api("PATCH", "/v1/topology", {"depots": [make_depot("south", VEHICLE_COUNT, site_node=False)]})
    wait_until(lambda: fleet.get_summary("south").get("owner", "").startswith("controller"), 30, "a controller owns south")
    fleet.plug_vehicles("south", range(VEHICLE_COUNT))
    wait_until(lambda: fleet.get_limits("south") == [32] * VEHICLE_COUNT, 30, "all vehicles in south have 32 A")
    start_seconds = int(time.time()) + LEAD_SECONDS
    fleet.put_rule("peak", tier="utility", scope={"fleet": True}, total_max_amps=TOTAL_AMPS,
                   start_time=format_time(start_seconds), end_time=format_time(start_seconds + 4 * 3600))
    time.sleep(5)
    fleet.log("before the outage:", fleet.get_rule_status("peak")["budgets"])
    if not IS_CONTROL:
        fleet.cut_uplink("north")
    time.sleep(start_seconds + WAIT_SECONDS - time.time())
    north_amps, south = sum(fleet.get_limits("north")), fleet.get_limits("south")
    fleet.log("after the start:", fleet.get_rule_status("peak")["budgets"])
    return min(south) >= 6, f"north has {north_amps} A of {TOTAL_AMPS} A: expected at least 6 A for each vehicle in south, actual {south}"


run_scenario([make_depot("north", 10), make_depot("south", VEHICLE_COUNT)], start_total, "--sites")
