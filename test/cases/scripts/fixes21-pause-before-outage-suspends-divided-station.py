"""A conforming OCPP 1.6 station shares its divided limit, and is at 0 A when an outage of the CSMS begins. It does not resume under a cap of 40 A."""

import itertools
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
        cluster.put_cap("yard", 0)
        time.sleep(5)
        csms.is_up = IS_CONTROL
        time.sleep(25)
        cluster.put_cap("yard", 40)
        samples = []
        for _ in range(90):
            time.sleep(1)
            samples.append(station.get_amps())
        print([(amps, len(list(group))) for amps, group in itertools.groupby(samples)])
        return samples.count(0) < 30, f"both vehicles drew 0 A for {samples.count(0)} of {len(samples)} s under a cap of 40 A; the neighbour draws {neighbour.get_amps()} A"


run_check(check_draw)
