"""An OCPP session whose end has no usable register must have all its energy, or read incomplete.

The 2.0.1 station sends Ended without meterValue. The 1.6 station stops with PowerLoss and a meterStop of 0.
Each then serves a second vehicle, whose start shows the register. With --control, both ends have the register.
"""

import time

from gateway_metering import RECORD_DELAY_SECONDS, MeteredStation, list_sessions
from ocpp_support import IS_CONTROL, make_charger, run_check, start_cluster, wait_until


class StationWithoutFinalReading(MeteredStation):
    meter_interval_seconds = 10

    def stop_transaction(self, connector, *arguments):
        super().stop_transaction(connector, *arguments)
        if not IS_CONTROL and len(self.session_energies_wh) == 1:
            payload = self.billing_queue[-1][1]
            payload.update(meterStop=0, reason="PowerLoss") if self.is_version_16 else payload.pop("meterValue")


def check():
    with start_cluster() as cluster:
        stations = {}
        for depot_id, subprotocol in (("v16", "ocpp1.6"), ("v201", "ocpp2.0.1")):
            cluster.add_depot(depot_id, 200, [make_charger(depot_id)])
            stations[depot_id] = StationWithoutFinalReading(cluster, depot_id, subprotocol=subprotocol)
        wait_until(lambda: all(station.profiles for station in stations.values()), 30, "the setups")
        for id_tag, duration_seconds in (("A", 19), ("B", 5)):
            time.sleep(3)
            for station in stations.values():
                station.plug_vehicle(id_tag=id_tag)
            time.sleep(duration_seconds)
            for station in stations.values():
                station.unplug_vehicle()
        time.sleep(RECORD_DELAY_SECONDS)
        sessions = {depot_id: list_sessions(cluster, depot_id)[0] for depot_id in stations}
    is_correct = all(session["energy_wh"] == stations[depot_id].session_energies_wh[0] or session["state"] == "incomplete" for depot_id, session in sessions.items())
    return is_correct, "; ".join(f"{depot_id}: expected {stations[depot_id].session_energies_wh[0]} Wh or incomplete, got {session['energy_wh']} Wh and {session['state']}"
                                 for depot_id, session in sessions.items())


run_check(check)
