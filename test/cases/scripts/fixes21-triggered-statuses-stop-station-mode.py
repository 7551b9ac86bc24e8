"""In an outage of the CSMS, a station with limit_mode station is stopped while it charges, if only its triggered statuses pass its billing queue."""

import itertools
import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until


class TriggeredStatusStation(Station):
    """Queues its untriggered statuses with its billing messages. It charges one vehicle at a time under a limit below 12 A."""

    connector_count = 2
    meter_interval_seconds = 10

    def report_state(self):
        queue_length = len(self.queue)
        super().report_state()
        self.billing_queue += self.queue[queue_length:]
        del self.queue[queue_length:]

    def get_offered_amps(self, connector):
        limit = self.get_purpose_limit("MaxProfile")
        if limit is not None and 6 <= limit < 12:
            return limit if connector.id == 1 else 0
        return super().get_offered_amps(connector)


def check_draw():
    with start_cluster() as cluster:
        csms = Csms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased", "connectors": 2, "limit_mode": "station"}, max_amps=64)])
        station = TriggeredStatusStation(cluster, "a")
        time.sleep(10)
        for connector_id in station.connectors:
            station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
        wait_until(lambda: station.get_amps() == 64, 30, "both vehicles charge")
        cluster.put_cap("yard", 0)
        time.sleep(5)
        csms.is_up = IS_CONTROL
        time.sleep(25)
        cluster.put_cap("yard", 10)
        wait_until(lambda: station.get_amps() == 10, 10, "one vehicle resumes")
        samples = []
        for _ in range(90):
            time.sleep(1)
            samples.append(station.get_amps())
        print([(amps, len(list(group))) for amps, group in itertools.groupby(samples)])
        return 0 not in samples, f"the station drew 0 A for {samples.count(0)} of {len(samples)} s under a cap of 10 A"


run_check(check_draw)
