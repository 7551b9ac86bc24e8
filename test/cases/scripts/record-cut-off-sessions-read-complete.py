"""Sessions and energy must say that they are incomplete after a cut-off native charger has served vehicles that it cannot report.

Each charger serves three vehicles while it is cut off. One keeps only its latest ended session, and one reports only session_energy_wh.
The chargers of another depot do the same while they are connected, and must have no gap. With --control, all stay connected.
"""

import asyncio

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import NativeCharger

DEPOT_IDS, KINDS = ["cut", "connected"], ["connectors", "demand"]


async def serve_vehicles(chargers, durations_seconds):
    for duration_seconds in durations_seconds:
        for charger in chargers:
            charger.plug_vehicle()
        await asyncio.sleep(duration_seconds)
        for charger in chargers:
            charger.unplug_vehicle()
        await asyncio.sleep(3)


async def run_test(cluster):
    await cluster.call_api("PUT", "/v1/topology", {"depots": [{"id": depot_id, "circuits": [{"id": "main", "rating_amps": 100}], "chargers": [
        {"id": f"{depot_id}-{kind}", "circuit": "main", "max_amps": 16, "fallback_amps": 16} for kind in KINDS]} for depot_id in DEPOT_IDS]})
    charger_ids = [f"{depot_id}-{kind}" for depot_id in DEPOT_IDS for kind in KINDS]
    cluster.issue_certificates(charger_ids)
    chargers = [NativeCharger(cluster, charger_id, reports_connectors=charger_id.endswith("connectors")) for charger_id in charger_ids]
    await wait_until(lambda: all(charger.fallback_amps for charger in chargers), 60, "the chargers have their fallbacks")
    await asyncio.sleep(35)  # An idle charger is not silent.
    await serve_vehicles(chargers, [4])
    cut_off = [] if IS_CONTROL else chargers[:len(KINDS)]
    for charger in cut_off:
        charger.is_online = False
        charger.close_connection()
    await serve_vehicles(chargers, [12, 10, 8])
    for charger in cut_off:
        charger.is_online = True
    await asyncio.sleep(25)
    actual = sorted({session["charger"] for session in await cluster.list_sessions() if session.get("has_gap")})
    actual += [depot_id for depot_id in DEPOT_IDS if (await cluster.call_api("GET", f"/v1/depots/{depot_id}/energy"))["summary"].get("has_gap")]
    expected = [] if IS_CONTROL else ["cut-connectors", "cut-demand", "cut"]
    return actual == expected, f"expected gaps at {expected}, actual {actual}"


run_scenario(run_test)
