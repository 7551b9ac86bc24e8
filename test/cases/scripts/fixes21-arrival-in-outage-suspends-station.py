"""In an outage of the CSMS, a second vehicle arrives at an OCPP 1.6 station that shares its limit and still reports its statuses. Both stay suspended."""

import itertools
import os
import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until

LIMIT_MODE = os.environ.get("LIMIT_MODE", "station")
DIVISOR = 1 if LIMIT_MODE == "station" else 2


def check_draw():
    with start_cluster() as cluster:
        csms = Csms(cluster)
        cluster.add_depot("yard", 20 * DIVISOR, [make_charger("a", {"trust": "leased", "connectors": 2, "limit_mode": LIMIT_MODE}, max_amps=64, min_amps=6 * DIVISOR),
                                                 make_charger("b", {"trust": "leased"})])
        station, neighbour = Station(cluster, "a", connector_count=2, meter_interval_seconds=10), Station(cluster, "b", meter_interval_seconds=10)
        time.sleep(10)
        neighbour.plug_vehicle()
        station.plug_vehicle(1, "DRIVER-1")
        wait_until(lambda: [station.get_amps(), neighbour.get_amps()] == [10, 10 * DIVISOR], 30, "two vehicles charge")
        time.sleep(3)
        csms.is_up = IS_CONTROL
        time.sleep(25)
        station.plug_vehicle(2, "DRIVER-2")
        samples = []
        for _ in range(90):
            time.sleep(1)
            samples.append(station.get_amps())
        print([(amps, len(list(group))) for amps, group in itertools.groupby(samples)], [connector.reported_status for connector in station.connectors.values()], len(station.queue))
        return samples.count(0) < 30, f"both vehicles drew 0 A for {samples.count(0)} of {len(samples)} s; the neighbour draws {neighbour.get_amps()} A"


run_check(check_draw)
