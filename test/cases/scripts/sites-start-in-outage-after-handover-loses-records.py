"""A site node that starts in an outage must record sessions and events, also if a central controller has served the depot since its last run.

The site serves one vehicle at each charger and gets SIGTERM, a central controller serves one vehicle at each charger, and the depot's uplink fails. The site then starts,
and each charger serves 3 vehicles at its fallback. With --control, the site runs once more before the uplink fails.
"""

import asyncio
import signal

from record_cluster import IS_CONTROL, run_scenario, start_task, wait_until
from record_devices import NativeCharger

SERVERS, CHARGER_HOST = "127.1.0.0/22", "127.2.0.1"


async def serve_vehicles(chargers, durations_seconds):
    for duration_seconds in durations_seconds:
        for charger in chargers:
            charger.plug_vehicle()
        await asyncio.sleep(duration_seconds)
        for charger in chargers:
            charger.unplug_vehicle()
        await asyncio.sleep(8)


async def wait_for_owner(cluster, prefix, connected_count):
    async def is_owner():
        depots = (await cluster.call_api("GET", "/v1/depots"))["depots"]
        return any(depot.get("owner", "").startswith(prefix) and depot.get("connected_count") == connected_count for depot in depots)

    await wait_until(is_owner, 60, f"{prefix} owns the depot with {connected_count} chargers", 0.3)


async def run_test(cluster):
    site, events, charger_ids = cluster.find_node("site-north"), [], ("connectors", "demand")
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [{
        "id": "north", "site_node": True, "offline_percent": 100, "circuits": [{"id": "main", "rating_amps": 100}],
        "chargers": [{"id": charger_id, "circuit": "main", "max_amps": 16, "fallback_amps": 16} for charger_id in charger_ids]}]})
    await wait_for_owner(cluster, "site", 0)
    start_task(cluster.follow_events(lambda _, kind, data: events.append((kind, data.get("charger"))), "?type=vehicle.plugged,vehicle.unplugged"))
    cluster.issue_certificates(charger_ids)
    chargers = [NativeCharger(cluster, charger_id, nodes=[site, cluster.find_node("gateway-1")], source_host=CHARGER_HOST, requests_standby=False,
                              reports_connectors=charger_id == "connectors") for charger_id in charger_ids]
    await wait_for_owner(cluster, "site", 2)
    await serve_vehicles(chargers, [6])
    await cluster.stop_node(site, signal.SIGTERM)
    await wait_for_owner(cluster, "controller", 2)
    await serve_vehicles(chargers, [4])
    if IS_CONTROL:
        cluster.start_node(site)
        await wait_for_owner(cluster, "site", 2)
        await asyncio.sleep(3)
    chain = await cluster.drop_packets([pair for host in (site.host, CHARGER_HOST) for pair in ((host, SERVERS), (SERVERS, host))])
    if IS_CONTROL:
        await cluster.stop_node(site)
    cluster.start_node(site)
    await asyncio.sleep(15)
    await serve_vehicles(chargers, [12, 10, 8])
    await cluster.restore_packets(chain)
    await wait_for_owner(cluster, "site", 2)
    await asyncio.sleep(10)

    errors, sessions = [], sorted(await cluster.list_sessions(), key=lambda session: session["start"])
    for charger_id in charger_ids:
        expected = [entry["energy_wh"] for entry in cluster.record if entry["kind"] == "stay" and entry["charger"] == charger_id]
        if (actual := [session["energy_wh"] for session in sessions if session["charger"] == charger_id]) != expected:
            errors.append(f"{charger_id}: expected sessions of {expected} Wh, actual {actual}")
        if (kinds := [kind for kind, subject in events if subject == charger_id]) != ["vehicle.plugged", "vehicle.unplugged"] * len(expected):
            errors.append(f"{charger_id}: expected {2 * len(expected)} events, actual {len(kinds)}")
    return not errors, "; ".join(errors) or "all sessions and events are recorded"


run_scenario(run_test, site_depot_ids=["north"])
