#!/usr/bin/env python3
"""A stop that its charger repeats at another gateway keeps its message id through an error of the CSMS.

The first gateway is killed while the CSMS carries out the stop. The control leaves the error out.
With --reconnect, the charger returns to the same gateway instead, which must then list the stop as possibly duplicated.
"""

import sys
import time

from gateway_csms import RecordingCsms
from ocpp_support import IS_CONTROL, CallError, Station, make_charger, measure_until, run_check, start_cluster, wait_until

IS_RECONNECT = "--reconnect" in sys.argv


class SlowCsms(RecordingCsms):
    attempt_count = 0

    def process_call(self, charger_id, message_id, action, payload):
        self.attempt_count += action == "StopTransaction"
        if action == "StopTransaction" and self.attempt_count == 2 and not IS_CONTROL and not IS_RECONNECT:
            raise CallError("InternalError")
        result = super().process_call(charger_id, message_id, action, payload)
        time.sleep(1.5 * (action == "StopTransaction" and self.attempt_count == 1))
        return result

    def list_stop_ids(self):
        return [message_id for message_id, action, _ in self.processed_calls if action == "StopTransaction"]


def check_copies():
    with start_cluster(gateway_count=2) as cluster:
        csms = SlowCsms(cluster)
        cluster.add_depot("yard", 100, [make_charger("a")])
        station = Station(cluster, "a", reconnect_delay_seconds=0.1)
        wait_until(lambda: len(station.profiles) == 2, 30, "the setup")
        station.plug_vehicle()
        wait_until(lambda: not station.billing_queue, 30, "the result of the start")
        station.unplug_vehicle()
        wait_until(csms.list_stop_ids, 30, "the stop")
        if IS_RECONNECT:
            station.needs_reconnect = True
        else:
            station.port = cluster.ocpp_ports[1]
            cluster.kill_node(cluster.gateways[0])
        wait_until(lambda: len(csms.list_stop_ids()) == 2, 60, "the repeated stop")
        if IS_RECONNECT:
            def list_marked_ids():
                return [message["message_id"] for message in cluster.send_request("GET", "/v1/billing/messages?state=possibly_duplicated")[1]["messages"]]

            measure_until(list_marked_ids, 10)
            return list_marked_ids() == csms.list_stop_ids()[:1], f"expected one entry for the copies {csms.list_stop_ids()}, got {list_marked_ids()}"
        return len(set(csms.list_stop_ids())) == 1, f"expected one message id for both copies of the stop, got {csms.list_stop_ids()}"


run_check(check_copies)
