"""The unsent sessions of a site node must be listed after their charger has moved to another depot, also its first ones and those without an id.

Each charger serves its first two vehicles at an offline site, which then fails and is attested as off. The chargers move, and the repaired site returns with its disk.
With --control, they stay.
"""

import asyncio

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import NativeCharger

STORES, CHARGER_IDS = "127.1.0.0/24", ["connectors", "demand"]


def make_depot(depot_id, charger_ids, **fields):
    return {"id": depot_id, "circuits": [{"id": "main", "rating_amps": 100}], **fields,
            "chargers": [{"id": charger_id, "circuit": "main", "max_amps": 16} for charger_id in [f"{depot_id}-spare", *charger_ids]]}


async def put_depots(cluster, north_ids, south_ids):
    depots = [make_depot("north", north_ids, site_node=True, offline_percent=100), make_depot("south", south_ids)]
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": depots, "confirm_rewired": south_ids})


async def wait_for_depot(cluster, depot_id, owner_prefix, connected_count):
    async def is_served():
        depots = (await cluster.call_api("GET", "/v1/depots"))["depots"]
        return any(depot["id"] == depot_id and depot.get("owner", "").startswith(owner_prefix) and depot.get("connected_count", 0) >= connected_count for depot in depots)

    await wait_until(is_served, 120, f"{owner_prefix} owns {depot_id} with {connected_count} chargers", 0.3)


async def serve_vehicles(chargers, duration_seconds):
    for charger in chargers:
        charger.plug_vehicle()
    await wait_until(lambda: all(charger.plugs[0].draw_amps for charger in chargers), 90, "the vehicles charge")
    await asyncio.sleep(duration_seconds)
    for charger in chargers:
        charger.unplug_vehicle()
    await asyncio.sleep(3)


async def run_test(cluster):
    site = cluster.find_node("site-north")
    await put_depots(cluster, CHARGER_IDS, [])
    await wait_for_depot(cluster, "north", "site", 0)
    cluster.issue_certificates(CHARGER_IDS)
    chargers = [NativeCharger(cluster, charger_id, nodes=[site, cluster.find_node("gateway-1")], requests_standby=False, reports_connectors=charger_id == "connectors")
                for charger_id in CHARGER_IDS]
    await wait_for_depot(cluster, "north", "site", 2)
    await asyncio.sleep(4)
    chain = await cluster.drop_packets([(site.host, STORES), (STORES, site.host)])
    await asyncio.sleep(6)
    for duration_seconds in (6, 3):
        await serve_vehicles(chargers, duration_seconds)
    await cluster.stop_node(site)
    await cluster.call_api("POST", "/v1/depots/north/close-site")
    if not IS_CONTROL:
        await put_depots(cluster, [], CHARGER_IDS)
        await wait_for_depot(cluster, "south", "controller", 2)
    await serve_vehicles(chargers, 9)
    await cluster.restore_packets(chain)
    cluster.start_node(site)
    await wait_for_depot(cluster, "north", "site", 0)
    await asyncio.sleep(10)
    sessions = sorted(await cluster.list_sessions(), key=lambda session: session["start"])
    expected = {charger_id: [entry["energy_wh"] for entry in cluster.record if entry["kind"] == "stay" and entry["charger"] == charger_id] for charger_id in CHARGER_IDS}
    actual = {charger_id: [session["energy_wh"] for session in sessions if session["charger"] == charger_id] for charger_id in CHARGER_IDS}
    return actual == expected, f"expected sessions with {expected} Wh, actual {actual}"


run_scenario(run_test, site_depot_ids=["north"])
