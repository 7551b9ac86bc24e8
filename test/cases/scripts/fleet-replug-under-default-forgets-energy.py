"""A registered van with the depot's default departure has its need. It is unplugged, and plugged in again 4 s later with the same tag.

In the control, the van has a departure of its own with the same time and need.
"""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until
from public_planning import find_vehicle, get_future_time, put_departure, put_item, request_plan

NEED_WH, STAY_HOURS = 5000, 0.2


def check_behaviour():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 63, [make_charger("a")])
        station = Station(cluster, "a", meter_interval_seconds=2)
        wait_until(lambda: len(station.profiles) >= 2, 40, "the setup")
        put_item(cluster, "/v1/depots/yard/plan-settings", {"default_departure": {"time": get_future_time(STAY_HOURS).strftime("%H:%M"), "energy_wh": NEED_WH}})
        if IS_CONTROL:
            put_departure(cluster, "a", STAY_HOURS, NEED_WH)
        put_item(cluster, "/v1/vehicles/van", {"depot": "yard", "tags": ["DRIVER-A"]})
        station.plug_vehicle()
        for _ in range(2):
            time.sleep(5)
            station.connectors[1].energy_wh += 2600
        time.sleep(5)
        request_plan(cluster, "yard")
        wait_until(lambda: find_vehicle(cluster, "yard", "a").get("state") == "ready", 5, "the van is ready")
        station.unplug_vehicle()
        time.sleep(4)
        station.plug_vehicle(vehicle_max_amps=0)
        time.sleep(6)
        request_plan(cluster, "yard")
        van = find_vehicle(cluster, "yard", "a")
        return van["state"] == "ready", f"expected ready with over {NEED_WH} Wh, actual {van['state']} with {van['delivered_wh']} Wh"


run_check(check_behaviour)
