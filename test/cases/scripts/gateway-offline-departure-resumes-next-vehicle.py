"""After a vehicle has left an offline OCPP charger, the gateway must not start a transaction for the next one, whose driver has not authorized.

The chargers are cut off and their leases end. 15 s later each vehicle leaves, with the reason EVDisconnected. Another plugs in without a tag, and the chargers reconnect.
With --control, they reconnect before the departures.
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
    await asyncio.sleep(15)
    for station in stations if IS_CONTROL else ():
        station.set_online(True)
    await asyncio.sleep(15 * IS_CONTROL)
    for station in stations:
        station.unplug_vehicle()
    await asyncio.sleep(15)
    for station in stations:
        station.begin_stay(station.plugs[0], "unauthorized", 32)
        station.plugs[0].has_finished = False
    await asyncio.sleep(5)
    for station in () if IS_CONTROL else stations:
        station.set_online(True)
    await wait_until(lambda: not any(station.billing_queue for station in stations), 60, "the chargers' queues are empty")
    await asyncio.sleep(40)
    restarted = {station.id: (station.plugs[0].transaction["id_tag"], station.plugs[0].draw_amps) for station in stations if station.plugs[0].transaction}
    return not restarted, f"expected no transaction for the vehicles without a tag; actual (tag, amps) by charger: {restarted}"


run_scenario(run_test)
