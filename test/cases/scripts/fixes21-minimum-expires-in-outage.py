"""The raised minimum of an OCPP 2.0.1 station expires at 0 A in an outage of the CSMS, which prevents a new one. Its vehicles do not resume after the cap."""

import itertools
import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until

SUBPROTOCOL = "ocpp2.0.1"


def check_draw():
    with start_cluster() as cluster:
        csms = Csms(cluster, SUBPROTOCOL)
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased", "connectors": 2, "limit_mode": "station"}, max_amps=64), make_charger("b", {"trust": "leased"})])
        station = Station(cluster, "a", connector_count=2, meter_interval_seconds=10, subprotocol=SUBPROTOCOL)
        neighbour = Station(cluster, "b", meter_interval_seconds=10, subprotocol=SUBPROTOCOL)
        time.sleep(10)
        cluster.put_cap("yard", 20)
        neighbour.plug_vehicle()
        for connector_id in station.connectors:
            station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
        wait_until(lambda: [station.get_amps(), neighbour.get_amps()] == [12, 8], 60, "the raised minimum gives the station 12 A")
        cluster.put_cap("yard", 0)
        time.sleep(100)
        csms.is_up = IS_CONTROL
        time.sleep(30)
        cluster.put_cap("yard", 20)
        samples = []
        for _ in range(90):
            time.sleep(1)
            samples.append(station.get_amps())
        print([(amps, len(list(group))) for amps, group in itertools.groupby(samples)])
        return samples.count(0) < 30, f"both vehicles drew 0 A for {samples.count(0)} of {len(samples)} s under a cap of 20 A; the neighbour draws {neighbour.get_amps()} A"


run_check(check_draw)
