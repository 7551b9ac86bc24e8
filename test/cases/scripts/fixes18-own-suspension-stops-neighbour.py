"""A station suspends both vehicles for 25 s by itself. Its neighbour then stays at 0 A, although all three vehicles fit."""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until


class SuspendingStation(Station):
    """Gives the profile to each connector. While is_suspended is set it offers nothing, as under a local timer."""

    connector_count = 2
    shares_maximum = False
    meter_interval_seconds = 10
    is_suspended = False

    def get_offered_amps(self, connector):
        return 0 if self.is_suspended else super().get_offered_amps(connector)


def check_draw():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased", "connectors": 2}, max_amps=64, min_amps=12), make_charger("b", {"trust": "leased"})])
        station, neighbour = SuspendingStation(cluster, "a"), Station(cluster, "b", meter_interval_seconds=10)
        time.sleep(10)
        cluster.put_cap("yard", 28)
        neighbour.plug_vehicle()
        time.sleep(2)
        neighbour.connectors[1].energy_wh += 10_000  # The vehicle with the most energy is paused first.
        for connector_id in station.connectors:
            station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
        wait_until(lambda: [station.get_amps(), neighbour.get_amps()] == [14, 14], 30, "all three vehicles charge")
        station.is_suspended = True
        time.sleep(10 if IS_CONTROL else 25)
        station.is_suspended = False
        samples = []
        for _ in range(150):
            time.sleep(1)
            samples.append(neighbour.get_amps())
        print(samples, cluster.get_explanation("a"), cluster.get_explanation("b"))
        return 0 not in samples, f"the neighbour drew 0 A for {samples.count(0)} of {len(samples)} s after the suspension; the station draws {station.get_amps()} A of 28 A"


run_check(check_draw)
