"""A session must go on if its OCPP charger is removed from the topology and added again.

A native charger and one of each OCPP version charge for 8 s, are removed, and are added again 14 s after their drain. They charge for 15 s more, and no transaction ends meanwhile.
With --control, the topology is not edited.
"""

import asyncio

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import NativeCharger, OcppStation

OCPP_IDS = ("ocpp16", "ocpp201")
OCPP_FIELDS = {"protocol": "ocpp", "settle_seconds": 1, "min_pause_seconds": 0, "min_increase_interval_seconds": 0, "ocpp": {"trust": "acknowledged"}}


async def save_depot(cluster, charger_ids):
    chargers = [{"id": charger_id, "circuit": "main", "max_amps": 32, **(OCPP_FIELDS if charger_id in OCPP_IDS else {})} for charger_id in charger_ids]
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [{"id": "north", "circuits": [{"id": "main", "rating_amps": 200}], "chargers": chargers}]})


async def run_test(cluster):
    async def has_drained():
        return len((await cluster.call_api("GET", "/v1/depots/north/status"))["chargers"]) == 1

    charger_ids = ("kept", "native", *OCPP_IDS)
    await save_depot(cluster, charger_ids)
    cluster.issue_certificates(charger_ids[:2])
    passwords = await cluster.create_passwords(OCPP_IDS)
    stations = [OcppStation(cluster, charger_id, passwords[charger_id], is_version_16=charger_id == "ocpp16", sample_seconds=3) for charger_id in OCPP_IDS]
    devices = [*(NativeCharger(cluster, charger_id) for charger_id in charger_ids[:2]), *stations]
    await wait_until(lambda: all(station.profiles for station in stations), 60, "the setup of the stations")
    await asyncio.sleep(4)
    for device in devices:
        device.plug_vehicle(vehicle=device.id)
    await wait_until(lambda: all(device.amps == 32 for device in devices), 60, "each vehicle has 32 A")
    await asyncio.sleep(8)
    if not IS_CONTROL:
        await save_depot(cluster, ["kept"])
        await wait_until(has_drained, 60, "the removed chargers have drained", 0.5)
        await asyncio.sleep(14)
        await save_depot(cluster, charger_ids)
        await wait_until(lambda: all(device.amps == 32 for device in devices), 60, "each vehicle has 32 A again")
    await asyncio.sleep(15)
    for device in devices:
        device.unplug_vehicle()
    await asyncio.sleep(15)

    errors, sessions = [], sorted(await cluster.list_sessions(), key=lambda session: session["start"])
    for stay in (entry for entry in cluster.record if entry["kind"] == "stay"):
        actual = [(session["state"], session["energy_wh"]) for session in sessions if session["charger"] == stay["charger"]]
        if actual != (expected := [("finished", stay["energy_wh"])]):
            errors.append(f"{stay['charger']}: expected {expected}, actual {actual}")
    return not errors, "; ".join(errors) or "each vehicle has one finished session with its energy"


run_scenario(run_test)
