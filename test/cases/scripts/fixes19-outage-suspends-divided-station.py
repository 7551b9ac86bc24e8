"""In an outage of the CSMS, a cap suspends both vehicles of an OCPP 1.6 station that shares its divided limit and still reports its statuses."""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until


def check_draw():
    with start_cluster() as cluster:
        csms = Csms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased", "connectors": 2}, max_amps=64, min_amps=12), make_charger("b", {"trust": "leased"})])
        station, neighbour = Station(cluster, "a", connector_count=2, meter_interval_seconds=10), Station(cluster, "b", meter_interval_seconds=10)
        time.sleep(10)
        neighbour.plug_vehicle()
        for connector_id in station.connectors:
            station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
        wait_until(lambda: [station.get_amps(), neighbour.get_amps()] == [32, 32], 30, "all three vehicles charge")
        time.sleep(3)
        csms.is_up = IS_CONTROL
        time.sleep(75)
        cluster.put_cap("yard", 40)
        samples = []
        for _ in range(120):
            time.sleep(1)
            samples.append(station.get_amps())
        print(samples, [connector.reported_status for connector in station.connectors.values()], len(station.queue), len(station.billing_queue), cluster.get_explanation("a"))
        return samples.count(0) < 30, f"both vehicles drew 0 A for {samples.count(0)} of {len(samples)} s under a cap of 40 A; the neighbour draws {neighbour.get_amps()} A"


run_check(check_draw)
