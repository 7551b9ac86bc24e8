#!/usr/bin/env python3
"""A register value that the station cannot have reached adds no energy to its session.

Two stations start with a register of 0, and then sample their lifetime register. Their sessions lack at most the energy before
the first sample. One station labels a single sample as kWh, and one sends kilowatt-hours without their unit. The control reports correctly.
"""

import time

from gateway_metering import RECORD_DELAY_SECONDS, MeteredStation, list_sessions
from ocpp_support import IS_CONTROL, make_charger, run_check, start_cluster, wait_until

FIRST_INTERVAL_WH = 13


class ZeroStartStation(MeteredStation):
    max_missing_wh = FIRST_INTERVAL_WH

    def start_transaction(self, connector, id_tag):
        super().start_transaction(connector, id_tag)
        payload = self.billing_queue[-1][1]
        if self.is_version_16:
            payload["meterStart"] = 0
        else:
            payload["meterValue"][0]["sampledValue"][0]["value"] = 0


class OversizedSampleStation(MeteredStation):
    max_missing_wh, sample_count = 0, 0

    def build_samples(self, connector):
        register, *currents = super().build_samples(connector)
        self.sample_count += bool(connector.transaction)
        return [{**register, "unit": "kWh"} if self.sample_count == 3 else register, *currents]


class MissingUnitStation(MeteredStation):
    max_missing_wh = 0

    def build_samples(self, connector):
        register, *currents = super().build_samples(connector)
        return [{**register, "value": f"{connector.energy_wh / 1000:.3f}"}, *currents]


def check_energy():
    models = {"zero-16": (ZeroStartStation, "ocpp1.6"), "zero-201": (ZeroStartStation, "ocpp2.0.1"),
              "oversized": (OversizedSampleStation, "ocpp1.6"), "no-unit": (MissingUnitStation, "ocpp1.6")}
    with start_cluster() as cluster:
        stations = {}
        for depot_id, (station_class, subprotocol) in models.items():
            cluster.add_depot(depot_id, 100, [make_charger(f"{depot_id}-a")])
            stations[depot_id] = (MeteredStation if IS_CONTROL else station_class)(cluster, f"{depot_id}-a", subprotocol=subprotocol)
        wait_until(lambda: all(len(station.profiles) == 2 for station in stations.values()), 30, "the setup")
        for station in stations.values():
            station.plug_vehicle()
        time.sleep(8)
        for station in stations.values():
            station.unplug_vehicle()
        wait_until(lambda: not any(station.billing_queue for station in stations.values()), 30, "empty queues")
        time.sleep(RECORD_DELAY_SECONDS)
        expected = {depot_id: station.session_energies_wh[0] for depot_id, station in stations.items()}
        actual = {depot_id: [(session["state"], session["energy_wh"]) for session in list_sessions(cluster, depot_id)] for depot_id in stations}
        is_correct = all(len(sessions) == 1 and sessions[0][0] == "finished" and 0 <= expected[depot_id] - sessions[0][1] <= models[depot_id][0].max_missing_wh
                         for depot_id, sessions in actual.items())
        return is_correct, f"expected finished sessions with {expected} Wh, got {actual}"


run_check(check_energy)
