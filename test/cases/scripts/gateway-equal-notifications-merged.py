#!/usr/bin/env python3
"""Two calls with different message ids and equal payloads are two messages if the first has had its result on the same connection.

A station with timestamps in whole seconds reports three failed logins within one second. In the control, the timestamps differ.
"""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until

NOTIFICATION_COUNT = 3


def check_notifications():
    with start_cluster() as cluster:
        csms = Csms(cluster, "ocpp2.0.1")
        cluster.add_depot("yard", 100, [make_charger("a")])
        station = Station(cluster, "a", subprotocol="ocpp2.0.1")
        wait_until(lambda: len(station.profiles) == 2, 30, "the setup")
        time.sleep(2)
        now = time.time()
        with station.lock:
            for index in range(NOTIFICATION_COUNT):
                timestamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(now - index * IS_CONTROL))
                station.queue.append(("SecurityEventNotification", {"type": "MaintenanceLoginFailed", "timestamp": timestamp}, None))
        wait_until(lambda: not station.queue, 30, "the results")
        time.sleep(3)
        count = len(csms.list_payloads("SecurityEventNotification"))
        return count == NOTIFICATION_COUNT, f"expected {NOTIFICATION_COUNT} answered notifications at the CSMS, got {count}"


run_check(check_notifications)
