"""An edit of an offline site's depot must not keep the vehicles of other depots from a total that has room.

North has ten chargers of 32 A behind 100 A, under an enforced total of 300 A. Its uplink fails, and an admin raises its max_base_load_amps by 5 A.
Vehicles then arrive in south. --control leaves the edit out.
"""

import asyncio

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import NativeCharger

STORES = "127.1.0.0/24"


def make_depot(depot_id, charger_count, rating_amps, max_base_load_amps=0, **fields):
    return {"id": depot_id, "circuits": [{"id": "main", "rating_amps": rating_amps, "max_base_load_amps": max_base_load_amps}],
            "chargers": [{"id": f"{depot_id}-{index}", "circuit": "main", "max_amps": 32} for index in range(charger_count)], **fields}


async def run_test(cluster):
    async def is_site_owner():
        return any(depot.get("owner") == site.name for depot in (await cluster.call_api("GET", "/v1/depots"))["depots"])

    site, fields = cluster.find_node("site-north"), {"site_node": True, "offline_percent": 100}
    depots = [make_depot("north", 10, 100, **fields), make_depot("south", 6, 200), make_depot("west", 6, 200)]
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": depots})
    await wait_until(is_site_owner, 60, "the site owns the depot", 0.3)
    cluster.issue_certificates([charger["id"] for depot in depots for charger in depot["chargers"]])
    north = [NativeCharger(cluster, charger["id"], nodes=[site], requests_standby=False) for charger in depots[0]["chargers"]]
    south, west = ([NativeCharger(cluster, charger["id"]) for charger in depot["chargers"]] for depot in depots[1:])
    await wait_until(lambda: all(charger.grant_id[1] for charger in north + south + west), 30, "each charger has a limit")
    for charger in north + west:
        charger.plug_vehicle()
    await cluster.call_api("PUT", "/v1/rules/feeder?wait=enforced", {"tier": "utility", "scope": {"fleet": True}, "total_max_amps": 300})
    await asyncio.sleep(3)
    await cluster.drop_packets([(site.host, STORES), (STORES, site.host)])
    await asyncio.sleep(7)
    if not IS_CONTROL:
        await cluster.call_api("PATCH", "/v1/topology", {"depots": [make_depot("north", 10, 100, 5, **fields)]})
    await asyncio.sleep(2)
    for charger in south:
        charger.plug_vehicle()
    await asyncio.sleep(15)
    print("budgets:", (await cluster.call_api("GET", "/v1/rules/feeder/status"))["budgets"])
    limits = {name: [charger.amps for charger in chargers] for name, chargers in (("north", north), ("south", south), ("west", west))}
    return all(limits["south"] + limits["west"]), f"expected current for each vehicle in south and west, since north draws at most 100 of 300 A; actual {limits}"


run_scenario(run_test, site_depot_ids=["north"])
