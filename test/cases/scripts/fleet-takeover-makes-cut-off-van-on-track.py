"""A registered van charges at an OCPP charger, which is then cut off. Its depot gets another owner, and the lease ends. The van must not read on_track.

In the control, the owner stays.
"""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until
from public_planning import format_future_time, get_readiness, put_item, request_plan


def check_state():
    with start_cluster(2) as cluster:
        cluster.add_depot("yard", 100, [make_charger(charger_id, {"trust": "leased", "lease_seconds": 30}) for charger_id in "ab"])
        put_item(cluster, "/v1/vehicles/van", {"depot": "yard", "tags": ["DRIVER-A"]})
        put_item(cluster, "/v1/departures/van", {"vehicle": "van", "departure_time": format_future_time(8), "energy_wh": 40_000})
        station, _ = Station(cluster, "a", meter_interval_seconds=5), Station(cluster, "b")
        time.sleep(5)
        station.plug_vehicle()
        wait_until(lambda: station.get_amps() == 32, 30, "32 A")
        time.sleep(8)
        station.is_online = False
        time.sleep(2)
        if not IS_CONTROL:
            owner = cluster.send_request("GET", "/v1/depots/yard/status")[1]["owner"]
            cluster.kill_node(next(node for node in cluster.get_nodes("controller") if node["name"] == owner))
        time.sleep(40)
        wait_until(lambda: station.get_amps() == 0, 10, "the end of the lease")
        request_plan(cluster, "yard")
        print(vehicles := get_readiness(cluster, "yard")["vehicles"])
        van, = (vehicle for vehicle in vehicles if vehicle.get("vehicle") == "van")
        return van["state"] != "on_track", f"at 0 A: expected short or unknown, actual {van['state']} with the wait_reason {van.get('wait_reason')}"


run_check(check_state)
