"""Under a default departure, a van at an OCPP charger with a sample every 60 s is cut to 6 A, 40 s after a sample. It stops at once, and never resumes.

It must not read ready. In the control, the charger samples just before the cut.
"""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until
from public_planning import find_vehicle, get_future_time, put_item, request_plan


def check_state():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 100, [make_charger("a", {"trust": "leased"}, max_amps=63)])
        put_item(cluster, "/v1/depots/yard/plan-settings", {"default_departure": {"time": f"{get_future_time(8):%H:%M}", "energy_wh": 40_000}})
        station = Station(cluster, "a", meter_interval_seconds=60, connector_max_amps=63)
        time.sleep(5)
        station.plug_vehicle()
        wait_until(lambda: station.get_amps() == 63, 30, "63 A")
        time.sleep(100)
        if IS_CONTROL:
            station.connectors[1].sampled_at = 0
            time.sleep(2)
        cluster.put_cap("yard", 6)
        wait_until(lambda: station.get_amps() == 6, 10, "6 A")
        time.sleep(1)
        station.connectors[1].vehicle_max_amps = 0
        time.sleep(30)
        request_plan(cluster, "yard")
        van = find_vehicle(cluster, "yard", "a")
        return van["state"] != "ready", f"expected unknown or short, actual {van['state']} with {van['delivered_wh']} of {van['needed_wh']} Wh"


run_check(check_state)
