"""A site node whose spool is corrupt at its start must report a gap.

A charger serves 3 vehicles in an outage. The site is killed, one bit in the middle of the spool's MANIFEST is flipped, and the site and its uplink return.
With --control, no bit is flipped.
"""

import asyncio

from record_cluster import IS_CONTROL, run_scenario, start_task, wait_until
from record_devices import NativeCharger

SERVERS, VEHICLE_COUNT = "127.1.0.0/22", 3


async def run_test(cluster):
    site, kinds = cluster.find_node("site-north"), []
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [{
        "id": "north", "site_node": True, "offline_percent": 100, "circuits": [{"id": "main", "rating_amps": 100}],
        "chargers": [{"id": "north-1", "circuit": "main", "max_amps": 32}]}]})
    start_task(cluster.follow_events(lambda _, kind, data: kinds.append(kind), "?type=vehicle.plugged"))
    cluster.issue_certificates(["north-1"])
    charger = NativeCharger(cluster, "north-1", nodes=[site], requests_standby=False, reports_connectors=False)
    await wait_until(lambda: charger.grant_id[1], 60, "the charger has a grant")
    await asyncio.sleep(5)
    chain = await cluster.drop_packets([(site.host, SERVERS), (SERVERS, site.host)])
    for duration_seconds in (10, 8, 6):
        charger.plug_vehicle()
        await asyncio.sleep(duration_seconds)
        charger.unplug_vehicle()
        await asyncio.sleep(6)
    await cluster.stop_node(site)
    lock_directory = cluster.directory / "cluster" / site.name / "lock"
    if not IS_CONTROL:
        path = max((lock_directory / "spool").glob("MANIFEST-*"))
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 4
        path.write_bytes(content)
    cluster.start_node(site)
    await cluster.restore_packets(chain)
    await asyncio.sleep(20)

    sessions = sorted(await cluster.list_sessions(), key=lambda session: session["start"])
    expected = [entry["energy_wh"] for entry in cluster.record if entry["kind"] == "stay"]
    summary = (f"expected {VEHICLE_COUNT} arrivals and sessions of {expected} Wh, or a gap; actual {kinds.count('vehicle.plugged')} arrivals, "
               f"sessions of {[session['energy_wh'] for session in sessions]} Wh, {kinds.count('gap')} gaps; spool.corrupt exists: {(lock_directory / 'spool.corrupt').exists()}")
    return kinds.count("vehicle.plugged") == VEHICLE_COUNT or "gap" in kinds, summary


run_scenario(run_test, site_depot_ids=["north"])
