"""Van a needs 94 kWh in 8 hours, can get 88.3 kWh, and reads short. The driver of van b then ends its transaction at 65% of its need.

In the control, van b goes on charging.
"""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until
from public_planning import find_vehicle, put_departure, request_plan


def check_behaviour():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 63, [make_charger(charger_id, max_amps=16) for charger_id in "ab"])
        first, second = (Station(cluster, charger_id, meter_interval_seconds=2, connector_max_amps=16) for charger_id in "ab")
        wait_until(lambda: len(first.profiles) >= 2 and len(second.profiles) >= 2, 40, "the setups")
        put_departure(cluster, "a", 8, 94_000)
        put_departure(cluster, "b", 8, 4_000)
        first.plug_vehicle(id_tag="A")
        second.plug_vehicle(id_tag="B")
        time.sleep(5)
        second.connectors[1].energy_wh += 2560
        time.sleep(5)
        wait_until(lambda: find_vehicle(cluster, "yard", "a").get("state") == "short", 10, "van a reads short")
        if not IS_CONTROL:
            with second.lock:
                second.stop_transaction(second.connectors[1], "Local")
        time.sleep(5)
        request_plan(cluster, "yard")
        van = find_vehicle(cluster, "yard", "a")
        print("van b:", find_vehicle(cluster, "yard", "b"))
        return van["state"] == "short", f"van a: expected short with 88,300 of 94,000 Wh, actual {van['state']} with {van['expected_wh']} Wh"


run_check(check_behaviour)
