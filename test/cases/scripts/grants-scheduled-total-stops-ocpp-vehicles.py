"""A scheduled total that is above all demand stops no vehicle on an OCPP charger.

Three leased OCPP chargers with the default timers hold 32 A each. Seven more depots are idle. A fleet total of
120 A starts in 130 s. --control schedules a max_amps of 120 A instead.
"""

import time

from grants_support import IS_CONTROL, Station, call_ocpp_api, run_ocpp_scenario
from ocpp_harness import wait_until
from ocpp_peers import format_time


def check_scheduled_total(cluster):
    cluster.add_depot("yard", 200, [
        {"id": charger_id, "circuit": "main", "max_amps": 32, "protocol": "ocpp", "ocpp": {"trust": "leased"}} for charger_id in "abc"])
    for index in range(6):
        cluster.add_depot(f"idle-{index}", 200, [{"id": f"idle-{index}-1", "circuit": "main", "max_amps": 32}])
    stations = [Station(cluster, charger_id, plugged_connectors={1}) for charger_id in "abc"]
    wait_until(lambda: all(station.get_purpose_limit("MaxProfile") == 32 for station in stations), 40, "every profile has 32 A")

    start_time = int(time.time()) + 130
    effect = "max_amps" if IS_CONTROL else "total_max_amps"
    call_ocpp_api(cluster, "PUT", "/v1/rules/feeder", {"tier": "utility", "scope": {"fleet": True}, effect: 120, "start_time": format_time(start_time)})
    previous_amps, previous_time, stop_seconds = [], time.time(), 0
    while (now := time.time()) < start_time + 5:
        amps = [station.get_amps() for station in stations]
        if amps != previous_amps:
            budgets = call_ocpp_api(cluster, "GET", "/v1/rules/feeder/status").get("budgets", [])
            print(f"{now - start_time:+7.1f} s: limits {amps} A, budget {[budget['amps'] for budget in budgets if budget['depot'] == 'yard']} A", flush=True)
        stop_seconds += (now - previous_time) * (0 in previous_amps)
        previous_amps, previous_time = amps, now
        time.sleep(0.1)
    print(f"time with a vehicle at 0 A, for a demand of 96 A and a total of 120 A: expected 0 s, got {stop_seconds:.0f} s")
    return stop_seconds > 0


run_ocpp_scenario(check_scheduled_total)
