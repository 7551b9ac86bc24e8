#!/usr/bin/env python3
"""Two single-phase vehicles draw 16 A each from different phases of a station with a limit of 16 A, which keeps its trust (P8).

Each connector's meter calls its own first phase L1, and the station reconnects once. With --overdraw, both connectors have the same phase, and the station must lose its trust.
"""

import sys
import time

from ocpp_support import Station, make_charger, measure_until, run_check, start_cluster, wait_until

IS_OVERDRAW = "--overdraw" in sys.argv


class RotatedStation(Station):
    connector_count = 2
    phase_count = 1
    shares_maximum = False
    meter_interval_seconds = 2


def check_trust():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 100, [make_charger("a", {"trust": "leased", "connectors": 2, "limit_mode": "station"})])
        cluster.put_cap("yard", 16)
        station = RotatedStation(cluster, "a", {"ConnectorPhaseRotation": "0.RST,1.RST,2." + ("RST" if IS_OVERDRAW else "STR")})
        time.sleep(5)
        for connector_id in station.connectors:
            station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
        wait_until(lambda: station.get_amps() == 32, 30, "both vehicles draw 16 A")
        time.sleep(8)
        station.needs_reconnect = True
        measure_until(lambda: cluster.get_explanation("a").get("fault"), 25)
        fault = cluster.get_explanation("a").get("fault")
        return bool(fault) == IS_OVERDRAW, f"expected {'a' if IS_OVERDRAW else 'no'} fault, got {fault}"


run_check(check_trust)
