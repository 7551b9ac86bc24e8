"""A depot loses its site node and its network, and an admin attests that. Vehicles that then arrive in another depot must get current.

North has ten OCPP chargers of 32 A behind 100 A, under a total of 300 A. With --control, north's site keeps running.
"""

import signal
import time

from sites_support import IS_CONTROL, make_depot, run_scenario

TOTAL_AMPS, NORTH_RATING_AMPS, NORTH_CHARGER_COUNT, WAIT_SECONDS = 300, 100, 10, 15


def plug_beside_closed_site(fleet):
    for depot_id in ("north", "south"):
        fleet.wait_for_site(depot_id)
    fleet.put_rule("feeder", tier="utility", scope={"fleet": True}, total_max_amps=TOTAL_AMPS)
    fleet.wait_until_enforced("feeder", 90)
    time.sleep(WAIT_SECONDS)
    if not IS_CONTROL:
        fleet.plug_vehicles("north", range(NORTH_CHARGER_COUNT), 0, uplink_loss=1, downlink_loss=1)
        fleet.stop_node(fleet.get_site("north"), signal.SIGKILL)
        time.sleep(7)
        fleet.call_api("POST", "/v1/depots/north/close-site")
    time.sleep(WAIT_SECONDS)
    fleet.plug_vehicles("south", range(6))
    time.sleep(WAIT_SECONDS)
    limits = fleet.get_limits("south")
    fleet.log(fleet.get_rule_status("feeder")["budgets"])
    return min(limits) >= 16, f"north can draw {NORTH_RATING_AMPS} A of {TOTAL_AMPS} A: expected at least 16 A for each vehicle in south, actual {limits}"


charger = {"protocol": "ocpp", "ocpp": {"trust": "leased"}}
run_scenario([make_depot("north", NORTH_CHARGER_COUNT, NORTH_RATING_AMPS, charger=charger), make_depot("south", 6)], plug_beside_closed_site, "--sites")
