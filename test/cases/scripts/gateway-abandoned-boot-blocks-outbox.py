#!/usr/bin/env python3
"""The CSMS answers a repeated boot with Pending, and the next repetition with ProtocolError. The outbox must not wait for a boot that was given up.

In the control, the first repetition already gets that error.
"""

import time

from ocpp_support import IS_CONTROL, CallError, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until

DELIVERY_TIMEOUT_SECONDS = 75


class PendingCsms(Csms):
    boot_count = 0

    def handle_call(self, charger_id, action, payload):
        result = super().handle_call(charger_id, action, payload)
        self.boot_count += action == "BootNotification"
        if action == "BootNotification" and self.boot_count == 1 and not IS_CONTROL:
            return {**result, "status": "Pending", "interval": 2}
        if action == "BootNotification" and self.boot_count <= 2:
            raise CallError("ProtocolError")
        return result


def check_delivery():
    with start_cluster() as cluster:
        csms = PendingCsms(cluster, is_up=False)
        cluster.add_depot("yard", 100, [make_charger("a")])
        station = Station(cluster, "a")
        wait_until(lambda: len(station.profiles) == 2 and station.is_accepted, 30, "the setup")
        station.plug_vehicle()
        time.sleep(2)
        station.unplug_vehicle()
        wait_until(lambda: not station.billing_queue, 30, "the answers of the gateway")
        csms.is_up = True
        wait_until(lambda: csms.boot_count, 60, "the first boot")
        measure_until(lambda: csms.list_payloads("StopTransaction"), DELIVERY_TIMEOUT_SECONDS)
        stop_count, fault = len(csms.list_payloads("StopTransaction")), cluster.get_explanation("a").get("fault")
        return stop_count == 1, f"expected 1 stop at the CSMS within {DELIVERY_TIMEOUT_SECONDS} s, got {stop_count} after {csms.boot_count} boots, with the fault {fault}"


run_check(check_delivery)
