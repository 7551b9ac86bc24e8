#!/usr/bin/env python3
"""An OCPP 1.6 transaction that has begun offline, and keeps the charger's own id, must stay one session through a reconnect.

The station in "samples" reconnects between the result of the start and the first queued sample. That in "stop" sends no samples,
and reconnects before its stop. In the control, neither reconnects again.
"""

import time

from gateway_metering import MeteredStation, compare_energy
from ocpp_support import IS_CONTROL, make_charger, run_check, start_cluster, wait_until

LOCAL_TRANSACTION_ID = 900001


class LocalIdStation(MeteredStation):
    def select_call(self):
        call = super().select_call()
        if call and "transactionId" in call[1]:
            call[1]["transactionId"] = LOCAL_TRANSACTION_ID
        return call


class SamplingStation(LocalIdStation):
    meter_interval_seconds = 12

    def handle_reply(self, call, reply):
        super().handle_reply(call, reply)
        self.needs_reconnect = call[0] == "StartTransaction" and not IS_CONTROL


class UnsampledStation(LocalIdStation):
    def queue_samples(self, connector):
        pass


def check_sessions():
    with start_cluster() as cluster:
        stations = {}
        for name, station_class in (("samples", SamplingStation), ("stop", UnsampledStation)):
            cluster.add_depot(name, 100, [make_charger(name)])
            stations[name] = station_class(cluster, name)
        wait_until(lambda: all(len(station.profiles) == 2 for station in stations.values()), 30, "the setup")
        for station in stations.values():
            station.is_online = False
        time.sleep(1.5)
        for station in stations.values():
            station.plug_vehicle()
        time.sleep(14)
        for station in stations.values():
            station.is_online = True
        time.sleep(8)
        stations["stop"].needs_reconnect = not IS_CONTROL
        time.sleep(6)
        for station in stations.values():
            station.unplug_vehicle()
        wait_until(lambda: not any(station.billing_queue for station in stations.values()), 30, "empty queues")
        return compare_energy(cluster, stations)


run_check(check_sessions)
