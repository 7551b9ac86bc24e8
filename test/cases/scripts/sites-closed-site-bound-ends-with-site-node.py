"""A depot loses its site node and its network. An admin attests that, and takes site_node out of the topology. Another depot's vehicles must go on charging.

North has ten OCPP chargers of 32 A behind 100 A, under a total of 300 A. With --control, site_node stays in the topology.
"""

import signal
import time

from sites_support import IS_CONTROL, make_depot, run_scenario

TOTAL_AMPS, NORTH_RATING_AMPS, NORTH_CHARGER_COUNT, WAIT_SECONDS = 300, 100, 10, 10


def make_north(**fields):
    return make_depot("north", NORTH_CHARGER_COUNT, NORTH_RATING_AMPS, charger={"protocol": "ocpp", "ocpp": {"trust": "leased"}}, **fields)


def remove_closed_site(fleet):
    for depot_id in ("north", "south"):
        fleet.wait_for_site(depot_id)
    fleet.plug_vehicles("south", range(6))
    fleet.put_rule("feeder", tier="utility", scope={"fleet": True}, total_max_amps=TOTAL_AMPS)
    fleet.wait_until_enforced("feeder", 90)
    time.sleep(WAIT_SECONDS)
    fleet.plug_vehicles("north", range(NORTH_CHARGER_COUNT), 0, uplink_loss=1, downlink_loss=1)
    fleet.stop_node(fleet.get_site("north"), signal.SIGKILL)
    time.sleep(7)
    fleet.call_api("POST", "/v1/depots/north/close-site")
    time.sleep(WAIT_SECONDS)
    fleet.log("before the edit:", fleet.get_limits("south"), fleet.get_rule_status("feeder")["budgets"])
    fleet.call_api("PATCH", "/v1/topology", {"depots": [make_north(site_node=IS_CONTROL, offline_percent=100)]})
    time.sleep(2 * WAIT_SECONDS)
    limits = fleet.get_limits("south")
    fleet.log("after the edit:", limits, fleet.get_rule_status("feeder")["budgets"])
    return min(limits) >= 16, f"north can draw {NORTH_RATING_AMPS} A of {TOTAL_AMPS} A: expected at least 16 A for each vehicle in south, actual {limits}"


run_scenario([make_north(), make_depot("south", 6)], remove_closed_site, "--sites")
