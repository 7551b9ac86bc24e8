"""A DC charger's samples count kilowatt-hours from the start of the transaction, and lack their unit. meterStart and meterStop are right.

Its session must get the energy between those two, as before 25b82b43. In the control, the samples have the unit kWh.
"""

import time

from gateway_metering import MeteredStation, list_sessions
from ocpp_support import IS_CONTROL, make_charger, run_check, start_cluster, wait_until

# A jump is above what the station delivers in 3.3 times (2 minutes + the sample interval), plus 3 kWh.
CHARGING_SECONDS = 490


class KilowattHourStation(MeteredStation):
    connector_max_amps = 500
    meter_interval_seconds = 8

    def build_samples(self, connector):
        register, *currents = super().build_samples(connector)
        return [{**register, "value": f"{(connector.energy_wh - connector.start_wh) / 1000:.3f}", **({"unit": "kWh"} if IS_CONTROL else {})}, *currents]


def check_session():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 600, [make_charger("a", {"trust": "leased"}, max_amps=500)])
        station = KilowattHourStation(cluster, "a")
        time.sleep(3)
        station.plug_vehicle()
        wait_until(lambda: station.get_amps() == 500, 30, "500 A")
        time.sleep(CHARGING_SECONDS)
        station.unplug_vehicle()
        time.sleep(6)
        sessions = [(session["state"], session["energy_wh"]) for session in list_sessions(cluster, "yard")]
        total_wh = cluster.send_request("GET", "/v1/depots/yard/energy")[1]["summary"]["energy_wh"]
        return sessions == [("finished", station.session_energies_wh[0])], f"expected a finished session of {station.session_energies_wh[0]} Wh, got {sessions}, and {total_wh} Wh for the depot"


run_check(check_session)
