#!/usr/bin/env python3
"""A station offers both OCPP versions, and its CSMS speaks only 2.0.1. The gateway restarts in an outage of the CSMS.

A session of that outage must reach the CSMS afterwards. In the control, the station only reconnects to the running gateway.
"""

import time

from ocpp_harness import WebSocket
from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until


class DualVersionStation(Station):
    subprotocol = "ocpp2.0.1"

    def open_connection(self):
        websocket = WebSocket.connect(self.port, self.ca_file, self.charger_id, self.password.encode(), "ocpp2.0.1, ocpp1.6")
        with self.lock:
            if (subprotocol := websocket.get_header("sec-websocket-protocol")) != self.subprotocol:
                self.subprotocol, self.is_version_16, self.is_accepted, self.boot_due_at, self.queue = subprotocol, subprotocol == "ocpp1.6", False, 0, []
                self.profiles = {key: (target_id, self.convert_profile(profile)) for key, (target_id, profile) in self.profiles.items()}
        return websocket

    def convert_profile(self, profile):
        schedule = profile["chargingSchedule"]
        return {**profile, "chargingSchedule": schedule[0] if self.is_version_16 else [schedule]}


def check_delivery():
    with start_cluster() as cluster:
        def count_messages(state):
            return cluster.send_request("GET", "/v1/billing")[1][f"{state}_count"]

        csms = Csms(cluster, "ocpp2.0.1")
        cluster.add_depot("yard", 100, [make_charger("a")])
        station = DualVersionStation(cluster, "a")
        wait_until(lambda: len(station.profiles) == 2 and station.subprotocol == "ocpp2.0.1" and csms.list_payloads("BootNotification"), 30, "the setup")
        time.sleep(3)
        csms.is_up, connection_count = False, station.connection_count
        if IS_CONTROL:
            station.needs_reconnect = True
        else:
            cluster.kill_node(cluster.gateways[0])
            cluster.restart_node(cluster.gateways[0])
        wait_until(lambda: station.connection_count > connection_count and station.is_accepted, 60, "the next connection")
        time.sleep(3)
        station.plug_vehicle()
        time.sleep(4)
        station.unplug_vehicle()
        wait_until(lambda: not station.billing_queue, 30, "the answers of the gateway")
        outage_version, csms.is_up = station.subprotocol, True
        wait_until(lambda: not count_messages("pending"), 150, "an empty outbox")
        ended_count = sum(payload["eventType"] == "Ended" for payload in csms.list_payloads("TransactionEvent"))
        print([(message["action"], message["error_code"]) for message in cluster.send_request("GET", "/v1/billing/messages")[1]["messages"]])
        return ended_count == 1, f"expected 1 session at the CSMS, got {ended_count}; the outage had {outage_version}, and {count_messages('rejected')} messages are rejected"


run_check(check_delivery)
