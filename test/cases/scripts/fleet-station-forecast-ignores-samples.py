"""Two vans share a station of 32 A with two connectors and the default limit_mode. Each needs 40 kWh in 4 hours.

The firmware shares the profile of 16 A, as OCPP specifies, so each draws 8 A and gets 22 kWh. In the control, it gives that profile to each connector.
"""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until
from public_planning import format_future_time, get_readiness, put_item, request_plan

NEED_WH, STAY_HOURS = 40_000, 4


def check_behaviour():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 63, [make_charger("a", {"connectors": 2}, min_amps=12)])
        station = Station(cluster, "a", meter_interval_seconds=5, connector_count=2, shares_maximum=not IS_CONTROL)
        wait_until(lambda: len(station.profiles) >= 2, 40, "the setup")
        for connector_id in (1, 2):
            put_item(cluster, f"/v1/departures/d{connector_id}", {"charger": "a", "connector": connector_id, "departure_time": format_future_time(STAY_HOURS), "energy_wh": NEED_WH})
            station.plug_vehicle(connector_id, f"TAG-{connector_id}")
        time.sleep(150)
        request_plan(cluster, "yard")
        reachable_wh = [round(station.get_connector_amps(connector) * 690 * STAY_HOURS) for connector in station.connectors.values()]
        vans = sorted(get_readiness(cluster, "yard")["vehicles"], key=lambda van: van["connector"])
        is_correct = all((van["state"] == "on_track") == (energy_wh >= NEED_WH) for van, energy_wh in zip(vans, reachable_wh))
        return is_correct, f"the measured currents give {reachable_wh} of {NEED_WH} Wh; actual {[(van['state'], van['expected_wh']) for van in vans]}"


run_check(check_behaviour)
