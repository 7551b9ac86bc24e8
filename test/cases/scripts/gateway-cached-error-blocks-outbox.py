#!/usr/bin/env python3
"""A CSMS that recognizes message ids, and repeats its reply to a known one, must get a stop once it has recovered.

Its connection ends when the stop arrives, and it answers with InternalError for the next 4 s. In the control, the connection does not end.
"""

import time

from gateway_csms import RecordingCsms
from ocpp_support import IS_CONTROL, CallError, Station, make_charger, measure_until, run_check, start_cluster, wait_until

FAILURE_SECONDS = 4


class DeduplicatingCsms(RecordingCsms):
    def __init__(self, cluster):
        self.failed_ids, self.stop_ids, self.recovers_at = set(), [], None
        super().__init__(cluster)

    def has_processed(self, action):
        return any(call[1] == action for call in self.processed_calls)

    def process_call(self, charger_id, message_id, action, payload):
        if action == "StopTransaction":
            self.stop_ids.append(message_id)
            if self.recovers_at is None:
                self.recovers_at = time.monotonic() + FAILURE_SECONDS
                if not IS_CONTROL:
                    raise ConnectionError
            if time.monotonic() < self.recovers_at or message_id in self.failed_ids:
                self.failed_ids.add(message_id)
                raise CallError("InternalError")
        return super().process_call(charger_id, message_id, action, payload)


def check_delivery():
    with start_cluster() as cluster:
        csms = DeduplicatingCsms(cluster)
        cluster.add_depot("yard", 100, [make_charger("a")])
        station = Station(cluster, "a")
        wait_until(lambda: len(station.profiles) == 2, 30, "the setup")
        station.plug_vehicle()
        wait_until(lambda: csms.has_processed("StartTransaction"), 15, "the start")
        station.unplug_vehicle()
        delay_seconds = measure_until(lambda: csms.has_processed("StopTransaction"), 60)
        if len(set(csms.stop_ids)) == 1 and not csms.failed_ids:
            raise RuntimeError("the stop was not repeated within FAILURE_SECONDS")
        outcome = "not within 60 s" if delay_seconds is None else f"after {delay_seconds} s"
        return delay_seconds is not None, f"the CSMS has taken the stop {outcome}; {len(csms.stop_ids)} attempts had {len(set(csms.stop_ids))} message ids"


run_check(check_delivery)
