"""Raising a total must raise the limits of uncontrolled chargers, also while their hardware maximums exceed it.

Each of two depots has four chargers of 32 A with a vehicle. A total of 10 A is raised to 100 A.
With --control, the rule is deleted before it is saved with 100 A.
"""

import asyncio

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import OcppStation

LOW_TOTAL_AMPS, TOTAL_AMPS, TIMEOUT_SECONDS = 10, 100, 30


def build_depot(depot_id):
    chargers = [{"id": f"{depot_id}-{index}", "circuit": "main", "max_amps": 32, "protocol": "ocpp",
                 "settle_seconds": 2, "min_pause_seconds": 5, "min_increase_interval_seconds": 1} for index in range(4)]
    return {"id": depot_id, "labels": {"feeder": "f7"}, "circuits": [{"id": "main", "rating_amps": 200}], "chargers": chargers}


async def raise_total(cluster):
    depots = [build_depot("north"), build_depot("south")]
    await cluster.call_api("PUT", "/v1/topology", {"depots": depots})
    passwords = await cluster.create_passwords([charger["id"] for depot in depots for charger in depot["chargers"]])
    stations = [OcppStation(cluster, charger_id, password) for charger_id, password in passwords.items()]

    async def save_total(amps):
        await cluster.call_api("PUT", "/v1/rules/feeder", {"tier": "utility", "scope": {"labels": {"feeder": "f7"}}, "total_max_amps": amps})

    await wait_until(lambda: all(station.amps == 0 for station in stations), 30, "each station has its profiles")
    for station in stations:
        station.plug_vehicle(vehicle=station.id)
    await wait_until(lambda: all(station.amps == 32 for station in stations), 30, "each vehicle has 32 A")
    await save_total(LOW_TOTAL_AMPS)
    await wait_until(lambda: sum(station.amps for station in stations) <= LOW_TOTAL_AMPS, 10, "the limits fit the low total")
    await asyncio.sleep(6)
    if IS_CONTROL:
        await cluster.call_api("DELETE", "/v1/rules/feeder")
    await save_total(TOTAL_AMPS)
    await asyncio.sleep(3)
    await wait_until(lambda: all(station.amps for station in stations), TIMEOUT_SECONDS)
    print((await cluster.call_api("GET", "/v1/rules/feeder/status"))["budgets"], [station.amps for station in stations])
    print((await cluster.call_api("GET", "/v1/chargers/south-3/explanation"))["explanation"])
    stopped_count = sum(not station.amps for station in stations)
    return stopped_count == 0, f"expected no stopped vehicle under a total of {TOTAL_AMPS} A, got {stopped_count} of {len(stations)} after {TIMEOUT_SECONDS} s"


run_scenario(raise_total)
