"""Two stays of one vehicle at an offline OCPP charger must be two sessions.

The chargers are cut off and their leases end. Each vehicle leaves, with the reason EVDisconnected, and returns 20 s later. The chargers then reconnect.
With --control, other vehicles arrive instead.
"""

import asyncio

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import OcppStation

CHARGER_IDS = ["v16", "v201"]


async def run_test(cluster):
    chargers = [{"id": charger_id, "circuit": "main", "max_amps": 32, "protocol": "ocpp", "settle_seconds": 2, "min_pause_seconds": 0,
                 "ocpp": {"trust": "leased", "lease_seconds": 30, "reply_timeout_seconds": 5}}
                for charger_id in CHARGER_IDS]
    await cluster.call_api("PUT", "/v1/depots/north", {"circuits": [{"id": "main", "rating_amps": 100}], "chargers": chargers})
    passwords = await cluster.create_passwords(CHARGER_IDS)
    stations = [OcppStation(cluster, charger_id, passwords[charger_id], is_version_16=charger_id == "v16") for charger_id in CHARGER_IDS]
    await wait_until(lambda: all(len(station.profiles) == 2 for station in stations), 30, "each charger has a limit")
    for station in stations:
        station.plug_vehicle(vehicle=station.id)
    await wait_until(lambda: all(station.plugs[0].draw_amps for station in stations), 60, "each vehicle charges")
    await asyncio.sleep(5)
    for station in stations:
        station.set_online(False)
    await wait_until(lambda: not any(station.amps for station in stations), 40, "the leases end")
    await asyncio.sleep(10)
    for station in stations:
        station.unplug_vehicle()
    await asyncio.sleep(20)
    for station in stations:
        station.plug_vehicle(vehicle=station.id + "-other" * IS_CONTROL)
    await asyncio.sleep(5)
    for station in stations:
        station.set_online(True)
    await wait_until(lambda: all(station.plugs[0].draw_amps and not station.billing_queue for station in stations), 120, "each vehicle charges again")
    await asyncio.sleep(10)
    for station in stations:
        station.unplug_vehicle()
    await asyncio.sleep(8)
    expected = sorted((entry["charger"], entry["energy_wh"]) for entry in cluster.record if entry["kind"] == "stay")
    actual = sorted((session["charger"], session["energy_wh"]) for session in await cluster.list_sessions())
    return actual == expected, f"sessions as (charger, Wh): expected {expected}, actual {actual}"


run_scenario(run_test)
