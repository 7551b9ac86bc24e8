"""In an outage of the CSMS, a station with limit_mode station and one queue is stopped while it charges, and stays stopped after the outage."""

import itertools
import os
import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until

LIMIT_MODE = os.environ.get("LIMIT_MODE", "station")
CAP_AMPS = 10 if LIMIT_MODE == "station" else 20


class SingleQueueStation(Station):
    """Queues its statuses with its billing messages. It charges one vehicle at a time if the limit is too low for both."""

    connector_count = 2
    shares_maximum = LIMIT_MODE == "station"
    meter_interval_seconds = 10

    def queue_status(self, connector):
        super().queue_status(connector)
        self.billing_queue.append(self.queue.pop())

    def get_offered_amps(self, connector):
        limit = self.get_purpose_limit("MaxProfile")
        if self.shares_maximum and limit is not None and 6 <= limit < 12:
            return limit if connector.id == 1 else 0
        return super().get_offered_amps(connector)


def record_amps(station, duration_seconds):
    samples = []
    for _ in range(duration_seconds):
        time.sleep(1)
        samples.append(station.get_amps())
    print([(amps, len(list(group))) for amps, group in itertools.groupby(samples)])
    return samples


def check_draw():
    with start_cluster() as cluster:
        csms = Csms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased", "connectors": 2, "limit_mode": LIMIT_MODE}, max_amps=64, min_amps=6 if LIMIT_MODE == "station" else 12)])
        station = SingleQueueStation(cluster, "a")
        time.sleep(10)
        for connector_id in station.connectors:
            station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
        wait_until(lambda: station.get_amps() == 64, 30, "both vehicles charge")
        cluster.put_cap("yard", 0)
        wait_until(lambda: station.get_amps() == 0, 10, "both vehicles stop")
        time.sleep(3)
        csms.is_up = IS_CONTROL
        time.sleep(20)
        cluster.put_cap("yard", CAP_AMPS)
        wait_until(lambda: station.get_amps() == CAP_AMPS, 10, "the station resumes")
        outage_samples = record_amps(station, 40)
        csms.is_up = True
        later_samples = record_amps(station, 180)
        print(len(station.billing_queue), cluster.get_explanation("a"))
        return 0 not in outage_samples + later_samples, (f"the station drew 0 A for {outage_samples.count(0)} of 40 s in the outage and {later_samples.count(0)} of 180 s after it, "
                                                         f"under a cap of {CAP_AMPS} A")


run_check(check_draw)
