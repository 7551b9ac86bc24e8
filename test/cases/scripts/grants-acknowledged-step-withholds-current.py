"""The current that a scheduled cap takes from a connected, acknowledged OCPP charger reaches its neighbour.

Two chargers with settle_seconds of 1 share 40 A. A cap of 6 A on charger a starts in 20 s, from when b has a target
of 32 A. --control saves the cap at that time, without a schedule.
"""

import time

from grants_support import IS_CONTROL, Station, call_ocpp_api, run_ocpp_scenario
from ocpp_harness import make_charger, measure_until, wait_until
from ocpp_peers import format_time

TIMEOUT_SECONDS = 120


def check_increase(cluster):
    cluster.add_depot("yard", 40, [make_charger(charger_id, {"reply_timeout_seconds": 1}) for charger_id in "ab"])
    station, neighbour = (Station(cluster, charger_id, plugged_connectors={1}) for charger_id in "ab")
    wait_until(lambda: station.get_amps() == neighbour.get_amps() == 20, 30, "both limits are 20 A")

    start_time = int(time.time()) + 20
    rule = {"tier": "utility", "scope": {"charger": "a"}, "max_amps": 6}
    if not IS_CONTROL:
        call_ocpp_api(cluster, "PUT", "/v1/rules/cap", {**rule, "start_time": format_time(start_time)})
    time.sleep(start_time - time.time())
    if IS_CONTROL:
        call_ocpp_api(cluster, "PUT", "/v1/rules/cap", rule)
    if measure_until(lambda: neighbour.get_amps() == 32, 10) is None:
        print(cluster.get_explanation("b")["explanation"])
    measure_until(lambda: neighbour.get_amps() == 32, start_time + TIMEOUT_SECONDS - time.time())
    seconds = time.time() - start_time
    print(f"time from the start until b has 32 A: expected about 2 s and at most 10 s, got {seconds:.0f} s (limits {station.get_amps()} and {neighbour.get_amps()} A)")
    return seconds > 10


run_ocpp_scenario(check_increase)
