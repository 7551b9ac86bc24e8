"""A station with limit_mode station suspends both vehicles for 25 s by itself. It then stays at 0 A, although one vehicle fits."""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until


class SequentialStation(Station):
    """Charges one vehicle at a time under a limit below 12 A. While is_suspended is set it offers nothing, as under a local timer."""

    connector_count = 2
    meter_interval_seconds = 10
    is_suspended = False

    def get_offered_amps(self, connector):
        limit = self.get_purpose_limit("MaxProfile")
        if self.is_suspended:
            return 0
        if limit is not None and 6 <= limit < 12:
            return limit if connector.id == 1 else 0
        return super().get_offered_amps(connector)


def check_draw():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased", "connectors": 2, "limit_mode": "station"})])
        station = SequentialStation(cluster, "a")
        time.sleep(10)
        cluster.put_cap("yard", 10)
        for connector_id in station.connectors:
            station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
        wait_until(lambda: station.get_amps() == 10, 30, "one vehicle charges")
        time.sleep(5)
        station.is_suspended = True
        time.sleep(10 if IS_CONTROL else 25)
        station.is_suspended = False
        samples = []
        for _ in range(180):
            time.sleep(1)
            samples.append(station.get_amps())
        print(cluster.get_explanation("a"))
        return samples[-1] > 0, f"the station drew 0 A for {samples.count(0)} of {len(samples)} s after the suspension, under a cap of 10 A"


run_check(check_draw)
