"""A reconnect ends the raised minimum of a divided limit, and stops both vehicles for 15 s."""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until


def check_draw():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased", "connectors": 2}, max_amps=64, min_amps=12), make_charger("b", {"trust": "leased"})])
        station, neighbour = Station(cluster, "a", connector_count=2, meter_interval_seconds=10), Station(cluster, "b")
        time.sleep(10)
        cluster.put_cap("yard", 40)
        neighbour.plug_vehicle()
        for connector_id in station.connectors:
            station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
        wait_until(lambda: [station.get_amps(), neighbour.get_amps()] == [12, 16], 60, "the raised minimum gives the station 24 A")
        time.sleep(15)
        station.needs_reconnect = not IS_CONTROL
        samples = []
        for _ in range(90):
            time.sleep(1)
            samples.append(station.get_amps())
        return 0 not in samples, f"both vehicles drew 0 A for {samples.count(0)} of 90 s after the reconnect"


run_check(check_draw)
