#!/usr/bin/env python3
"""The remote stop for an id tag that the CSMS has refused late is repeated until the transaction ends.

Both stations stay connected while the CSMS returns. Station "lost" loses its connection instead of receiving the first remote stop,
and station "busy" answers the first one with InternalError. In the control, both carry it out.
"""

import time

from ocpp_support import IS_CONTROL, CallError, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until

STOP_TIMEOUT_SECONDS = 45


class RefusingCsms(Csms):
    def handle_call(self, charger_id, action, payload):
        result = super().handle_call(charger_id, action, payload)
        return {**result, "idTagInfo": {"status": "Blocked"}} if action == "StartTransaction" else result


class UnreliableStation(Station):
    stop_count = 0

    def handle_call(self, action, payload):
        self.stop_count += action == "RemoteStopTransaction"
        if action == "RemoteStopTransaction" and self.stop_count == 1 and not IS_CONTROL:
            raise ConnectionError("the link has failed") if self.charger_id == "lost" else CallError("InternalError")
        return super().handle_call(action, payload)


def check_stops():
    with start_cluster() as cluster:
        csms = RefusingCsms(cluster)
        cluster.add_depot("yard", 100, [make_charger(charger_id) for charger_id in ("lost", "busy")])
        stations = [UnreliableStation(cluster, charger_id, meter_interval_seconds=5) for charger_id in ("lost", "busy")]
        wait_until(lambda: all(len(station.profiles) == 2 for station in stations), 30, "the setup")
        csms.is_up = False
        time.sleep(1)
        for station in stations:
            station.plug_vehicle(id_tag="BLOCKED")
        wait_until(lambda: all(station.get_amps() and not station.billing_queue for station in stations), 20, "two accepted starts")
        csms.is_up = True
        wait_until(lambda: all(station.stop_count for station in stations), 90, "the first remote stops")
        measure_until(lambda: not any(station.connectors[1].transaction for station in stations), STOP_TIMEOUT_SECONDS)
        amps = {station.charger_id: station.get_amps() for station in stations if station.connectors[1].transaction}
        print("faults:", [cluster.get_explanation(station.charger_id).get("fault") for station in stations], "stop counts:", [station.stop_count for station in stations])
        return not amps, f"expected no running transaction {STOP_TIMEOUT_SECONDS} s after the first remote stop, got these with their amperes: {amps}"


run_check(check_stops)
