#!/usr/bin/env python3
"""One register sample of 0 after a reconnect must not change the energy of an OCPP 2.0.1 session whose start had no register.

The station in "new" has a lifetime register of 60 kWh, and that in "old" one of 5 MWh. The control has no sample of 0.
"""

import time

from gateway_metering import RECORD_DELAY_SECONDS, MeteredStation, list_sessions
from ocpp_support import IS_CONTROL, make_charger, run_check, start_cluster, wait_until

INITIAL_REGISTERS_WH = {"new": 60_000.0, "old": 5_000_000.0}
# The energy before the first sample is unknown.
TOLERANCE_WH = 20


class GlitchingStation(MeteredStation):
    subprotocol = "ocpp2.0.1"
    is_next_sample_zero = False

    def add_register_to_event(self, connector, context):
        if context != "Transaction.Begin":
            super().add_register_to_event(connector, context)

    def build_samples(self, connector):
        samples = super().build_samples(connector)
        if self.is_next_sample_zero:
            samples[0]["value"], self.is_next_sample_zero = 0, False
        return samples


def check_sessions():
    with start_cluster() as cluster:
        stations = {}
        for name, register_wh in INITIAL_REGISTERS_WH.items():
            cluster.add_depot(name, 100, [make_charger(name)])
            stations[name] = GlitchingStation(cluster, name)
            with stations[name].lock:
                stations[name].connectors[1].energy_wh = register_wh
        wait_until(lambda: all(len(station.profiles) == 2 for station in stations.values()), 30, "the setup")
        for station in stations.values():
            station.plug_vehicle()
        time.sleep(12)
        for station in stations.values():
            station.is_online, station.meter_interval_seconds = False, None
        time.sleep(2)
        for station in stations.values():
            station.is_next_sample_zero, station.meter_interval_seconds, station.is_online = not IS_CONTROL, 1, True
        time.sleep(10)
        for station in stations.values():
            station.unplug_vehicle()
        wait_until(lambda: not any(station.billing_queue for station in stations.values()), 30, "empty queues")
        time.sleep(RECORD_DELAY_SECONDS)
        expected = {name: sum(station.session_energies_wh) for name, station in stations.items()}
        actual = {name: sum(session["energy_wh"] for session in list_sessions(cluster, name)) for name in stations}
        return all(abs(actual[name] - expected[name]) <= TOLERANCE_WH for name in stations), f"expected sessions of {expected} Wh, got {actual} Wh"


run_check(check_sessions)
