"""A van at an OCPP charger with the default trust needs 80 kWh in 8 hours. A utility cap of 8 A ends in 60 s.

In the control, the charger is trusted.
"""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until
from public_planning import find_vehicle, format_future_time, put_departure, put_item, request_plan


def check_behaviour():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 63, [make_charger("a", {"trust": "acknowledged" if IS_CONTROL else "uncontrolled"})])
        station = Station(cluster, "a", meter_interval_seconds=5)
        wait_until(lambda: len(station.profiles) >= 2, 40, "the setup")
        put_item(cluster, "/v1/rules/evening", {"tier": "utility", "scope": {"depot": "yard"}, "max_amps": 8, "end_time": format_future_time(60 / 3600)})
        put_departure(cluster, "a", 8, 80_000)
        station.plug_vehicle()
        wait_until(lambda: station.get_amps() == 8, 20, "the van draws 8 A")
        time.sleep(10)
        request_plan(cluster, "yard")
        van = find_vehicle(cluster, "yard", "a")
        wait_until(lambda: station.get_amps() == 32, 90, "the van draws 32 A after the cap")
        return van["state"] != "short", f"176 kWh are possible: expected on_track or unknown, actual {van['state']} with {van['expected_wh']} Wh ({van.get('shortfall_reason')})"


run_check(check_behaviour)
