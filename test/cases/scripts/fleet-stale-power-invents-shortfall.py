"""A van of 32 A needs 100 kWh in 8 hours, and can get 176 kWh. Its charger samples every 60 s.

A cap of 8 A is lifted just after a sample, and a plan is made 35 s later. In the control, that plan follows the next sample.
"""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until
from public_planning import find_vehicle, put_departure, request_plan


def check_behaviour():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 63, [make_charger("a")])
        station = Station(cluster, "a", meter_interval_seconds=60)
        wait_until(lambda: len(station.profiles) >= 2, 40, "the setup")
        cluster.put_cap("yard", 8)
        put_departure(cluster, "a", 8, 100_000)
        station.plug_vehicle()
        time.sleep(65)
        cluster.send_request("DELETE", "/v1/rules/cap-yard")
        wait_until(lambda: station.get_amps() == 32, 10, "the van draws 32 A")
        time.sleep(70 if IS_CONTROL else 35)
        request_plan(cluster, "yard")
        van = find_vehicle(cluster, "yard", "a")
        print(van)
        return van["state"] == "on_track", f"at {station.get_amps()} A: expected on_track, actual {van['state']} with {van['expected_wh']} Wh ({van.get('shortfall_reason')})"


run_check(check_behaviour)
