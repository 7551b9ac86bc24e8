#!/usr/bin/env python3
"""A cap that reads secured or enforced is not exceeded (B2, B27).

An OCPP charger with the trust acknowledged has 32 A and a step for a cap of 10 A that starts in 110 s. It goes
offline, and its clock stops. --control leaves it online with a running clock.
"""

import time

from grants_support import IS_CONTROL, call_ocpp_api, run_ocpp_scenario
from ocpp_harness import make_charger, wait_until
from ocpp_peers import Station, format_time

CAP_AMPS = 10


def check_status(cluster):
    def get_status():
        return call_ocpp_api(cluster, "GET", "/v1/rules/night/status")

    cluster.add_depot("north", 60, [make_charger("a")])
    station = Station(cluster, "a")
    station.plug_vehicle()
    wait_until(lambda: station.profiles and station.get_amps() == 32, 60, "the limit is 32 A")
    time.sleep(5)
    start_time = time.time() + 110
    rule = {"tier": "utility", "scope": {"depot": "north"}, "max_amps": CAP_AMPS, "start_time": format_time(start_time)}
    call_ocpp_api(cluster, "PUT", "/v1/rules/night", rule)
    time.sleep(10)
    if get_status()["secured"] and not IS_CONTROL:
        print("expected a cap that needs an untrusted clock not to be secured, got secured")
        return True
    if not IS_CONTROL:
        stop_time = time.time()
        station.is_online, station.read_clock = False, lambda: stop_time
    time.sleep(start_time + 2 - time.time())
    amps, status = station.get_amps(), get_status()
    print(status)

    station.is_online, station.read_clock = True, time.time
    wait_until(lambda: station.get_amps() == CAP_AMPS and get_status()["status"] == "enforced", 30, "the cap is enforced after the outage")
    print(f"2 s after the start: expected enforced exactly if the limit is at most {CAP_AMPS} A, got {status['status']} at {amps} A")
    return (status["status"] == "enforced") != (amps <= CAP_AMPS)


run_ocpp_scenario(check_status)
