"""A station samples every 60 s of a transaction, and answers triggers. Five vehicles in a row stay for 40 s each, and its limit changes near the end of each stay. It must keep its trust.

In the control, it samples every 30 s.
"""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until


def check_trust():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 40, [make_charger(name, {"trust": "leased"}) for name in "ab"])
        station, neighbour = Station(cluster, "a", meter_interval_seconds=30 if IS_CONTROL else 60), Station(cluster, "b", meter_interval_seconds=10)
        time.sleep(5)
        neighbour.plug_vehicle()
        for index in range(5):
            station.plug_vehicle(id_tag=f"DRIVER-{index}")
            wait_until(station.get_amps, 30, "the vehicle charges")
            time.sleep(40)
            cluster.put_cap("yard", 39 - index % 2 * 4)
            time.sleep(1)
            station.unplug_vehicle()
            time.sleep(3)
        time.sleep(10)
        explanation = cluster.get_explanation("a")
        print(explanation)
        return not explanation.get("uncontrolled_reason") and neighbour.get_amps() == 32, f"expected trust and 32 A beside it, got {neighbour.get_amps()} A"


run_check(check_trust)
