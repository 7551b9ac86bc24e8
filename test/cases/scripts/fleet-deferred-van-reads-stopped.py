"""The objective cost defers a van for 3 hours. Its charger has the default timers, and reports SuspendedEV under a limit of 0 A.

After 30 s, the van's departure is moved, so that it must charge at once. In the control, the charger reports SuspendedEVSE.
"""

import time

from ocpp_support import IS_CONTROL, Station, measure_until, run_check, start_cluster, wait_until
from public_planning import find_vehicle, put_departure, put_item, put_tariff


class PilotStation(Station):
    def get_status(self, connector):
        status = super().get_status(connector)
        return "SuspendedEV" if status == "SuspendedEVSE" and not IS_CONTROL else status


def check_behaviour():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 63, [{"id": "a", "circuit": "main", "max_amps": 32, "protocol": "ocpp", "ocpp": {"trust": "acknowledged", "keeps_transaction_at_zero": True}}])
        station = PilotStation(cluster, "a", meter_interval_seconds=5)
        wait_until(lambda: len(station.profiles) >= 2, 40, "the setup")
        put_tariff(cluster, "yard", 3)
        put_item(cluster, "/v1/depots/yard/plan-settings", {"objective": "cost"})
        put_departure(cluster, "a", 12, 30_000)
        station.plug_vehicle()
        wait_until(lambda: station.get_amps() > 0, 60, "the van charges")
        wait_until(lambda: station.get_amps() == 0, 120, "the van is deferred")
        time.sleep(30)
        van = find_vehicle(cluster, "yard", "a")
        put_departure(cluster, "a", 1.6, 30_000)
        resume_seconds = measure_until(station.get_amps, 100)
        explanation = cluster.get_explanation("a")
        print({key: value for key, value in explanation.items() if key not in ("vehicles", "connectors")})
        actual = van["state"], van.get("shortfall_reason"), resume_seconds
        return van["state"] == "on_track" and resume_seconds is not None, f"expected on_track while deferred, and a start within 100 s; actual state, reason and seconds {actual}"


run_check(check_behaviour)
