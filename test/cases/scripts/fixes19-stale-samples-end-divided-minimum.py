"""A station shares its divided limit, and has raised its minimum. A neighbour's arrival then stops both of its vehicles, although all three fit."""

import itertools
import os
import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until

METER_INTERVAL_SECONDS = int(os.environ.get("METER_INTERVAL_SECONDS", 60))
DEFAULT_TIMERS = {"settle_seconds": 15, "min_pause_seconds": 60, "min_increase_interval_seconds": 30} if os.environ.get("USES_DEFAULT_TIMERS") else {}


def check_draw():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased", "connectors": 2}, max_amps=64, min_amps=12, **DEFAULT_TIMERS),
                                        make_charger("b", {"trust": "leased"}, **DEFAULT_TIMERS)])
        station = Station(cluster, "a", connector_count=2, subprotocol=os.environ.get("SUBPROTOCOL", "ocpp1.6"))
        neighbour = Station(cluster, "b")
        time.sleep(10)
        cluster.put_cap("yard", 40)
        neighbour.plug_vehicle()
        for connector_id in station.connectors:
            station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
        wait_until(lambda: [station.get_amps(), neighbour.get_amps()] == [12, 16], 150, "the raised minimum gives the station 24 A")
        neighbour.unplug_vehicle()
        wait_until(lambda: station.get_amps() == 20, 90, "the station has all 40 A")
        time.sleep(2)
        if not IS_CONTROL:
            station.meter_interval_seconds = METER_INTERVAL_SECONDS
            for connector in station.connectors.values():
                connector.sampled_at = time.monotonic() - METER_INTERVAL_SECONDS
        time.sleep(3)
        neighbour.plug_vehicle()
        samples = []
        for _ in range(1200):
            time.sleep(0.1)
            samples.append((station.get_amps(), neighbour.get_amps()))
        print([(amps, len(list(group)) / 10) for amps, group in itertools.groupby(samples)])
        stopped_seconds = sum(amps == 0 for amps, _ in samples) / 10
        return stopped_seconds == 0, f"both vehicles drew 0 A for {stopped_seconds} of 120 s after the neighbour's arrival"


run_check(check_draw)
