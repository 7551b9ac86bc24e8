#!/usr/bin/env python3
"""The plan has seen that a van charges on one phase. After a takeover, `cost` must still leave it enough time. The control has no takeover.

The van needs 40 kWh within 10 hours, which takes it 5.4 hours. Prices fall after 6 hours.
"""

import time
from datetime import datetime

from gateway_metering import MeteredStation
from ocpp_support import IS_CONTROL, make_charger, run_check, start_cluster, wait_until
from public_planning import find_vehicle, put_departure, put_item, put_tariff, request_plan

NEEDED_WH, VOLTAGE, MAX_AMPS = 40_000, 230, 32
# The planner uses a sample once its limit has been in force for 30 s.
SAMPLING_SECONDS = 40


class SinglePhaseStation(MeteredStation):
    phase_count = 1

    def build_samples(self, connector):
        register, current = super().build_samples(connector)
        power = {"measurand": "Power.Active.Import", "value": str(self.get_connector_amps(connector) * VOLTAGE)}
        return [register, current, *({**current, "phase": phase, "value": "0"} for phase in ("L2", "L3")), power]


def check_start_time():
    with start_cluster(controller_count=2) as cluster:
        def compute_possible_wh():
            request_plan(cluster, "north")
            vehicle = find_vehicle(cluster, "north", "north-a")
            print(vehicle)
            return round((datetime.fromisoformat(vehicle["departure_time"]) - datetime.fromisoformat(vehicle["start_time"])).total_seconds() / 3600 * MAX_AMPS * VOLTAGE)

        cluster.add_depot("north", 100, [make_charger("north-a")])
        put_departure(cluster, "north-a", 10, NEEDED_WH)
        put_tariff(cluster, "north", 6)
        station = SinglePhaseStation(cluster, "north-a")
        wait_until(lambda: len(station.profiles) == 2, 30, "the setup")
        station.plug_vehicle()
        time.sleep(SAMPLING_SECONDS)
        put_item(cluster, "/v1/depots/north/plan-settings", {"objective": "cost"})
        time.sleep(3)
        if (possible_wh := compute_possible_wh()) < NEEDED_WH:
            raise RuntimeError(f"the plan before the takeover has time for {possible_wh} Wh, expected {NEEDED_WH} Wh")
        if not IS_CONTROL:
            owner = cluster.send_request("GET", "/v1/depots/north/status")[1]["owner"]
            cluster.kill_node(next(node for node in cluster.get_nodes("controller") if node["name"] == owner))
        time.sleep(SAMPLING_SECONDS + 20)
        possible_wh, state = compute_possible_wh(), find_vehicle(cluster, "north", "north-a")["state"]
    return possible_wh >= NEEDED_WH, f"expected a start that leaves time for {NEEDED_WH} Wh, got time for {possible_wh} Wh, and the state {state}"


run_check(check_start_time)
