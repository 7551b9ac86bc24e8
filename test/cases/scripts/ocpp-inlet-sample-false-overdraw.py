#!/usr/bin/env python3
"""A DC charger that follows its limit in watts keeps its trust if it reports the power at its inlet as well as at its outlet.

Its efficiency is 88%, and the topology says 85%. The control reports only the outlet.
"""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until

EFFICIENCY = 0.88


class DCStation(Station):
    def build_samples(self, connector):
        output_watts = self.get_connector_amps(connector) * 690
        locations = {"Outlet": output_watts, **({} if IS_CONTROL else {"Inlet": output_watts / EFFICIENCY})}
        return [{"measurand": "Power.Active.Import", "location": location, "unit": "W", "value": str(round(watts))} for location, watts in locations.items()]


def check_trust():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 100, [make_charger("a", {"unit": "W", "output": "dc", "efficiency_percent": 85}, max_amps=200)])
        station = DCStation(cluster, "a", connector_max_amps=200, meter_interval_seconds=2)
        wait_until(lambda: len(station.profiles) == 2, 20, "the setup")
        station.plug_vehicle()
        wait_until(station.get_amps, 20, "a draw")
        input_amps = round(station.get_amps() / EFFICIENCY)
        time.sleep(25)
        explanation, stop_count = cluster.get_explanation("a"), len(station.list_calls("RemoteStopTransaction"))
        print(explanation["explanation"])
        return not explanation.get("fault"), (f"expected no fault at an input of {input_amps} A under a limit of 100 A, "
                                              f"got fault={explanation.get('fault')!r}, remote_stop_count={stop_count} and {station.get_amps()} A")


run_check(check_trust)
