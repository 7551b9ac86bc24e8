#!/usr/bin/env python3
"""A station reports a state of charge of 100% for its first seconds, and then 20%. The urgent van must get its current back with that correction.

Another van, which leaves much later, competes for a circuit that carries one. In the control, the station reports 20% from the start.
"""

import time

from gateway_metering import MeteredStation
from ocpp_support import IS_CONTROL, make_charger, run_check, start_cluster, wait_until
from public_planning import find_vehicle, put_departure, request_plan

PLAN_PERIOD_SECONDS, OBSERVATION_SECONDS = 300, 45


class ChargeReportingStation(MeteredStation):
    charge_percent = 20

    def build_samples(self, connector):
        return [*super().build_samples(connector), {"measurand": "SoC", "unit": "Percent", "value": str(self.charge_percent)}]


def check_current():
    with start_cluster() as cluster:
        cluster.add_depot("north", 32, [make_charger("urgent"), make_charger("late")])
        put_departure(cluster, "urgent", 2, 40_000)
        put_departure(cluster, "late", 12, 40_000)
        urgent, late = ChargeReportingStation(cluster, "urgent", charge_percent=20 if IS_CONTROL else 100), ChargeReportingStation(cluster, "late")
        wait_until(lambda: len(urgent.profiles) == len(late.profiles) == 2, 30, "the setup")
        if (remaining_seconds := PLAN_PERIOD_SECONDS - time.time() % PLAN_PERIOD_SECONDS) < OBSERVATION_SECONDS + 25:
            time.sleep(remaining_seconds + 1)
        urgent.plug_vehicle(id_tag="A")
        late.plug_vehicle(id_tag="B")
        time.sleep(4)
        request_plan(cluster, "north")
        time.sleep(8)
        urgent.charge_percent = 20
        time.sleep(OBSERVATION_SECONDS)
        vehicle = find_vehicle(cluster, "north", "urgent")
        actual = (vehicle["state"], urgent.get_amps())
    return actual == ("on_track", 32), f"expected on_track and 32 A {OBSERVATION_SECONDS} s after the correction, got {actual[0]} at {vehicle.get('charge_percent')}% and {actual[1]} A"


run_check(check_current)
