"""A site node that restarts in an outage must lose no energy or event, and must grant nothing until it reaches the store.

Three chargers each serve 4 vehicles at their fallbacks while the site is cut off. The site is killed before the first and after the second.
With --control, it keeps running.
"""

import asyncio
import time

from record_cluster import IS_CONTROL, run_scenario, start_task, wait_until
from record_devices import NativeCharger, OcppStation

STORES, PRICE_PER_KWH, STEP_SECONDS = "127.1.0.0/24", 0.25, 8


async def serve_vehicles(chargers, count):
    for _ in range(count):
        for charger in chargers:
            charger.plug_vehicle(vehicle=charger.id)
        await asyncio.sleep(STEP_SECONDS)
        for charger in chargers:
            charger.unplug_vehicle()
        await asyncio.sleep(STEP_SECONDS)


async def wait_for_site(cluster):
    async def is_owner():
        return any(depot.get("owner") == "site-north" and depot["condition"] != "offline" for depot in (await cluster.call_api("GET", "/v1/depots"))["depots"])

    await wait_until(is_owner, 60, "the site owns the depot", 0.3)


async def run_test(cluster):
    site, events = cluster.find_node("site-north"), []
    settings = {"connectors": {}, "demand": {}, "ocpp": {"protocol": "ocpp", "ocpp": {"trust": "leased"}}}
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [{
        "id": "north", "site_node": True, "offline_percent": 100, "circuits": [{"id": "main", "rating_amps": 100}],
        "chargers": [{"id": name, "circuit": "main", "max_amps": 16, "fallback_amps": 16, **fields} for name, fields in settings.items()]}]})
    await cluster.call_api("PUT", "/v1/depots/north/tariff", {"currency": "EUR", "price_per_kwh": PRICE_PER_KWH})
    await cluster.call_api("PUT", "/v1/vehicles/van", {"depot": "north", "tags": ["tag-connectors"]})
    await wait_for_site(cluster)
    start_task(cluster.follow_events(lambda _, kind, data: events.append((kind, data.get("charger"))), "?type=vehicle.plugged,vehicle.unplugged"))
    cluster.issue_certificates(["connectors", "demand"])
    chargers = [NativeCharger(cluster, name, nodes=[site], requests_standby=False, reports_connectors=name == "connectors") for name in ("connectors", "demand")]
    chargers.append(OcppStation(cluster, "ocpp", (await cluster.create_passwords(["ocpp"]))["ocpp"], nodes=[site]))
    await wait_until(lambda: all(charger.amps == 16 for charger in chargers), 60, "the chargers have their standby current")
    await serve_vehicles(chargers, 1)
    chain = await cluster.drop_packets([(site.host, STORES), (STORES, site.host)])
    await asyncio.sleep(3)
    restart_times = []
    for _ in range(2):
        if not IS_CONTROL:
            await cluster.stop_node(site)
            cluster.start_node(site)
        restart_times.append(time.time())
        await asyncio.sleep(4)
        await serve_vehicles(chargers, 2)
    grant_count = sum(entry["kind"] == "grant" and entry["time"] > restart_times[0] for entry in cluster.record)
    await cluster.restore_packets(chain)
    await wait_for_site(cluster)
    await wait_until(lambda: not chargers[2].billing_queue, 120, "the OCPP charger has sent its queue")
    await asyncio.sleep(10)

    errors = [f"{grant_count} grants without the store"] if grant_count and not IS_CONTROL else []
    sessions = sorted(await cluster.list_sessions(), key=lambda session: session["start"])
    for charger in chargers:
        expected = [entry["energy_wh"] for entry in cluster.record if entry["kind"] == "stay" and entry["charger"] == charger.id]
        if (actual := [session["energy_wh"] for session in sessions if session["charger"] == charger.id]) != expected:
            errors.append(f"{charger.id}: expected sessions of {expected} Wh, actual {actual}")
        if (kinds := [kind for kind, charger_id in events if charger_id == charger.id or kind == "gap"]) != ["vehicle.plugged", "vehicle.unplugged"] * len(expected):
            errors.append(f"{charger.id}: expected {2 * len(expected)} events, actual {len(kinds)}")
    if any(session.get("unpriced_wh") or "cost" not in session or (session.get("vehicle") == "van") != (session["charger"] == "connectors") for session in sessions):
        errors.append(f"a session lacks its cost or its vehicle: {sessions}")
    return not errors, "; ".join(errors) or "all sessions and events are recorded"


run_scenario(run_test, site_depot_ids=["north"])
