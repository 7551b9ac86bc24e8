"""A van that draws 16 A at a charger of 32 A needs 93 kWh in 8 hours, and can get 88.3 kWh. Its charger samples every 5 s.

In the control, its departure declares max_amps 16.
"""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until
from public_planning import find_vehicle, format_future_time, put_item, request_plan


def check_behaviour():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 63, [make_charger("a")])
        station = Station(cluster, "a", meter_interval_seconds=5)
        wait_until(lambda: len(station.profiles) >= 2, 40, "the setup")
        put_item(cluster, "/v1/departures/a", {"charger": "a", "departure_time": format_future_time(8), "energy_wh": 93_000, **({"max_amps": 16} if IS_CONTROL else {})})
        station.plug_vehicle(vehicle_max_amps=16)
        time.sleep(135)
        request_plan(cluster, "yard")
        van = find_vehicle(cluster, "yard", "a")
        print(van)
        return van["state"] == "short", f"at a measured {station.get_amps()} A: expected short with 88,300 of 93,000 Wh, actual {van['state']} with {van['expected_wh']} Wh"


run_check(check_behaviour)
