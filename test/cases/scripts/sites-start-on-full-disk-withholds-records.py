"""A site node that starts on a full disk must send its reports, and those that its spool has from an outage.

One vehicle is served in an outage. The disk of the spool then fills, the site restarts, the link returns and another vehicle is served.
With --control, the disk has room.
"""

import asyncio
import os
import subprocess

from record_cluster import IS_CONTROL, run_scenario, start_task, wait_until
from record_devices import NativeCharger

STORES = "127.1.0.0/24"


async def serve_vehicle(charger):
    charger.plug_vehicle()
    await asyncio.sleep(6)
    charger.unplug_vehicle()
    await asyncio.sleep(6)


async def wait_for_site(cluster):
    async def is_owner():
        return any(depot.get("owner") == "site-north" and depot["condition"] != "offline" for depot in (await cluster.call_api("GET", "/v1/depots"))["depots"])

    await wait_until(is_owner, 60, "the site owns the depot", 0.3)


async def run_test(cluster):
    site, events, lock_directory = cluster.find_node("site-north"), [], cluster.directory / "cluster/site-north/lock"
    await cluster.stop_node(site)
    lock_directory.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", lock_directory], check=True)
    cluster.start_node(site)
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [{
        "id": "north", "site_node": True, "offline_percent": 100, "circuits": [{"id": "main", "rating_amps": 100}],
        "chargers": [{"id": "a", "circuit": "main", "max_amps": 16, "fallback_amps": 16}]}]})
    await wait_for_site(cluster)
    start_task(cluster.follow_events(lambda _, kind, data: events.append(kind), "?type=vehicle.plugged,vehicle.unplugged"))
    cluster.issue_certificates(["a"])
    charger = NativeCharger(cluster, "a", nodes=[site], requests_standby=False)
    await wait_until(lambda: charger.amps == 16, 60, "the charger has its standby current")
    chain = await cluster.drop_packets([(site.host, STORES), (STORES, site.host)])
    await serve_vehicle(charger)
    await cluster.stop_node(site)
    if not IS_CONTROL:
        usage = os.statvfs(lock_directory)
        subprocess.run(["fallocate", "--length", str(usage.f_bavail * usage.f_frsize), lock_directory / "filler"], check=True)
    await cluster.restore_packets(chain)
    cluster.start_node(site)
    await asyncio.sleep(3)
    await wait_for_site(cluster)
    await serve_vehicle(charger)
    counts = []
    for delay_seconds in (10, 50):
        await asyncio.sleep(delay_seconds)
        counts.append(sum(kind.startswith("vehicle") for kind in events))
    return counts == [4, 4], f"expected 4 events, actual {counts[0]} after 10 s, and {counts[1]} and {events.count('gap')} gaps after 60 s"


run_scenario(run_test, site_depot_ids=["north"])
