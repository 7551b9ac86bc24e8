"""The sessions in a site node's spool must be listed, also if another owner has served the depot before the spool is sent.

Three sessions end at an offline site, which then fails and is attested as off. The central controllers serve 9 more sessions. The repaired site returns with its disk.
With --control, they serve 2.
"""

import asyncio

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import NativeCharger

OFFLINE_SESSION_COUNT, CENTRAL_SESSION_COUNT, STORES = 3, 2 if IS_CONTROL else 9, "127.1.0.0/24"


async def run_sessions(charger, count):
    for _ in range(count):
        charger.plug_vehicle()
        await wait_until(lambda: charger.plugs[0].draw_amps, 60, "the vehicle charges")
        await asyncio.sleep(2.5)
        charger.unplug_vehicle()
        await asyncio.sleep(0.5)


async def wait_for_site(cluster):
    async def is_owner():
        return any(depot.get("owner") == "site-north" for depot in (await cluster.call_api("GET", "/v1/depots"))["depots"])

    await wait_until(is_owner, 60, "the site owns the depot", 0.3)


async def run_test(cluster):
    site = cluster.find_node("site-north")
    depot = {"id": "north", "site_node": True, "offline_percent": 100, "circuits": [{"id": "main", "rating_amps": 100}], "chargers": [{"id": "c1", "circuit": "main", "max_amps": 32}]}
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [depot]})
    await wait_for_site(cluster)
    cluster.issue_certificates(["c1"])
    charger = NativeCharger(cluster, "c1", nodes=[site, cluster.get_nodes("gateway")[0]], requests_standby=False)
    await run_sessions(charger, 1)
    await asyncio.sleep(4)
    chain = await cluster.drop_packets([(site.host, STORES), (STORES, site.host)])
    await asyncio.sleep(6)
    await run_sessions(charger, OFFLINE_SESSION_COUNT)
    await asyncio.sleep(6)
    await cluster.stop_node(site)
    await cluster.call_api("POST", "/v1/depots/north/close-site")
    await run_sessions(charger, CENTRAL_SESSION_COUNT)
    await asyncio.sleep(4)
    await cluster.restore_packets(chain)
    cluster.start_node(site)
    await wait_for_site(cluster)
    await asyncio.sleep(10)
    expected = [entry["energy_wh"] for entry in cluster.record if entry["kind"] == "stay"]
    actual = [session["energy_wh"] for session in sorted(await cluster.list_sessions(), key=lambda session: session["start"])]
    print("the depot's energy:", (await cluster.call_api("GET", "/v1/depots/north/energy"))["summary"]["energy_wh"], "Wh, delivered:", sum(expected), "Wh")
    return actual == expected, f"expected {len(expected)} sessions with {expected} Wh, actual {len(actual)} with {actual} Wh"


run_scenario(run_test, site_depot_ids=["north"])
