"""A station with limit_mode station shares its limit, and its two vehicles do not fit under a cap of 10 A. Each retry of the lower limit stops its neighbour.

With --control, the station's min_amps is 12.
"""

import itertools
import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until

DEFAULT_TIMERS = {"settle_seconds": 15, "min_pause_seconds": 60, "min_increase_interval_seconds": 30}


def check_draw():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased", "connectors": 2, "limit_mode": "station"}, min_amps=12 if IS_CONTROL else 6, **DEFAULT_TIMERS),
                                        make_charger("b", {"trust": "leased"}, **DEFAULT_TIMERS)])
        station, neighbour = Station(cluster, "a", connector_count=2, meter_interval_seconds=10), Station(cluster, "b", meter_interval_seconds=10)
        time.sleep(10)
        cluster.put_cap("yard", 10)
        for connector_id in station.connectors:
            station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
        neighbour.plug_vehicle()
        wait_until(lambda: neighbour.get_amps() == 10, 120, "the neighbour charges")
        samples = []
        for _ in range(300):
            time.sleep(1)
            samples.append(station.get_amps() + neighbour.get_amps())
        runs = [(amps, len(list(group))) for amps, group in itertools.groupby(samples)]
        print(runs)
        stop_count = sum(amps == 0 for amps, _ in runs)
        return stop_count < 2, f"the neighbour stopped {stop_count} times, and no vehicle charged for {samples.count(0)} of {len(samples)} s under a cap of 10 A"


run_check(check_draw)
