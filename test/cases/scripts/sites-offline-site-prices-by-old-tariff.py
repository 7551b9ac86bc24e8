"""Energy must cost the price of its time, also if the tariff changes while the depot's site node is offline.

The site is cut off, and serves one vehicle before the price rises and one after it. With --control, it stays online.
"""

import asyncio

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import NativeCharger

STORES, PRICES = "127.1.0.0/24", (0.1, 0.9)


async def run_test(cluster):
    async def is_owner():
        return any(depot.get("owner") == "site-north" for depot in (await cluster.call_api("GET", "/v1/depots"))["depots"])

    async def has_all_sessions():
        return len(await cluster.list_sessions("&ended=true")) == len(PRICES)

    site = cluster.find_node("site-north")
    depot = {"id": "north", "site_node": True, "offline_percent": 100, "circuits": [{"id": "main", "rating_amps": 100}], "chargers": [{"id": "c1", "circuit": "main", "max_amps": 32}]}
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [depot]})
    await cluster.call_api("PUT", "/v1/depots/north/tariff", {"currency": "EUR", "price_per_kwh": PRICES[0]})
    await wait_until(is_owner, 60, "the site owns the depot", 0.3)
    cluster.issue_certificates(["c1"])
    charger = NativeCharger(cluster, "c1", nodes=[site], requests_standby=False)
    await wait_until(lambda: charger.grant_id[0], 60, "the charger is fenced")
    await asyncio.sleep(3)
    chain = await cluster.drop_packets([] if IS_CONTROL else [(site.host, STORES), (STORES, site.host)])
    for price in PRICES:
        await cluster.call_api("PUT", "/v1/depots/north/tariff", {"currency": "EUR", "price_per_kwh": price})
        await asyncio.sleep(2)
        charger.plug_vehicle()
        await asyncio.sleep(5)
        charger.unplug_vehicle()
        await asyncio.sleep(3)
    await cluster.restore_packets(chain)
    await wait_until(has_all_sessions, 60, "both sessions are listed", 0.5)
    actual = tuple(round(1000 * session["cost"] / session["energy_wh"], 1) for session in sorted(await cluster.list_sessions(), key=lambda session: session["start"]))
    return actual == PRICES, f"expected the prices {PRICES}, actual {actual}"


run_scenario(run_test, site_depot_ids=["north"])
