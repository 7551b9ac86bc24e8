"""A takeover must not start a new minimum pause at an uncontrolled OCPP charger whose vehicle has been at 0 A for longer than that pause.

A cap of 0 A stops one vehicle, and keeps another from starting. It is deleted just after a takeover. With --control, the owner keeps running.
"""

import asyncio
import signal
import time

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import OcppStation

CHARGER_IDS, MIN_PAUSE_SECONDS, MAX_WAIT_SECONDS = ["stopped", "waiting"], 20, 5


async def run_takeover(cluster):
    chargers = [{"id": charger_id, "circuit": "main", "max_amps": 32, "protocol": "ocpp", "min_pause_seconds": MIN_PAUSE_SECONDS,
                 "settle_seconds": 2, "min_increase_interval_seconds": 5} for charger_id in CHARGER_IDS]
    await cluster.call_api("PUT", "/v1/topology", {"depots": [{"id": "north", "circuits": [{"id": "main", "rating_amps": 400}], "chargers": chargers}]})
    passwords = await cluster.create_passwords(CHARGER_IDS)
    stations = [OcppStation(cluster, charger_id, passwords[charger_id]) for charger_id in CHARGER_IDS]
    await wait_until(lambda: all(station.amps == 0 for station in stations), 30, "each station has its profiles")
    stations[0].plug_vehicle(vehicle="first")
    await wait_until(lambda: stations[0].amps == 32, 30, "the first vehicle has 32 A")
    await cluster.call_api("PUT", "/v1/rules/curtailment", {"tier": "utility", "scope": {"depot": "north"}, "max_amps": 0})
    await wait_until(lambda: stations[0].amps == 0, 10, "the cap stops the first vehicle")
    stations[1].plug_vehicle(vehicle="second")
    await asyncio.sleep(MIN_PAUSE_SECONDS + 5)
    if not IS_CONTROL:
        await cluster.stop_node(cluster.find_node((await cluster.call_api("GET", "/v1/depots/north/status"))["owner"]), signal.SIGTERM)
    await asyncio.sleep(2)
    await cluster.call_api("DELETE", "/v1/rules/curtailment")
    deletion_time = time.time()
    await asyncio.sleep(0.5)
    print([(charger["id"], charger["limit_amps"], charger["constraint"]) for charger in (await cluster.call_api("GET", "/v1/depots/north/status"))["chargers"]])
    await wait_until(lambda: all(station.amps for station in stations), MIN_PAUSE_SECONDS + 10)
    wait_seconds = time.time() - deletion_time
    return wait_seconds <= MAX_WAIT_SECONDS, f"expected current within {MAX_WAIT_SECONDS} s of the cap's deletion, got it after {wait_seconds:.1f} s"


run_scenario(run_takeover)
