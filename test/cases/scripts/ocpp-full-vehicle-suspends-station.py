#!/usr/bin/env python3
"""A station divides its 10 A equally between a full vehicle and another, which leaves both under 6 A. The second must get its minimum (P8)."""

import time

from ocpp_support import MIN_AMPS, Station, make_charger, measure_until, run_check, start_cluster, wait_until


class DividingStation(Station):
    connector_count = 2

    def get_offered_amps(self, connector):
        amps = (self.get_purpose_limit("MaxProfile") or 0) / max(sum(1 for other in self.connectors.values() if other.transaction), 1)
        return amps if amps >= MIN_AMPS else 0

    def get_status(self, connector):
        return "SuspendedEV" if connector.transaction and not connector.vehicle_max_amps else super().get_status(connector)


def check_draw():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 100, [make_charger("a", {"trust": "leased", "connectors": 2, "limit_mode": "station"}), make_charger("b", {"trust": "leased"})])
        cluster.put_cap("yard", 20)
        station, neighbour = DividingStation(cluster, "a"), Station(cluster, "b")
        time.sleep(5)
        neighbour.plug_vehicle()
        station.plug_vehicle(1, "DRIVER-1", vehicle_max_amps=0)
        station.plug_vehicle(2, "DRIVER-2")
        wait_until(lambda: station.get_purpose_limit("MaxProfile") == 10, 30, "the station has 10 A")
        measure_until(station.get_amps, 60)
        return station.get_amps() >= MIN_AMPS <= neighbour.get_amps(), f"expected 6 A or more for each, got {station.get_amps()} A and {neighbour.get_amps()} A"


run_check(check_draw)
