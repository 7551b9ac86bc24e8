"""A total must count an OCPP charger that an edit adds to a depot whose site node is offline.

Two depots draw 50 A each under an enforced total of 100 A. The site of north loses its uplink, and an edit adds a charger of 32 A there.
With --control, the edit adds a base load of 32 A instead.
"""

import asyncio

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import NativeCharger

TOTAL_AMPS, ADDED_AMPS = 100, 32


def build_depot(depot_id, **fields):
    return {"id": depot_id, "labels": {"feeder": "f7"}, "circuits": [{"id": "main", "rating_amps": 200}],
            "chargers": [{"id": f"{depot_id}-1", "circuit": "main", "max_amps": 64}], **fields}


async def add_load(cluster):
    north, site = build_depot("north", site_node=True, offline_percent=100), cluster.find_node("site-north")
    await cluster.call_api("PUT", "/v1/topology", {"depots": [north, build_depot("south")]})
    cluster.issue_certificates(["north-1", "south-1"])
    devices = [NativeCharger(cluster, "north-1", nodes=[site]), NativeCharger(cluster, "south-1")]
    for device in devices:
        device.plug_vehicle(max_amps=64)
    await cluster.call_api("PUT", "/v1/rules/feeder", {"tier": "utility", "scope": {"labels": {"feeder": "f7"}}, "total_max_amps": TOTAL_AMPS})

    async def is_total_enforced():
        return (await cluster.call_api("GET", "/v1/rules/feeder/status"))["status"] == "enforced" and all(device.amps == 50 for device in devices)

    await wait_until(is_total_enforced, 60, "the total is enforced, and each depot draws 50 A", 0.3)
    await asyncio.sleep(2)
    await cluster.drop_packets([pair for store in cluster.get_nodes("store") for pair in ((site.host, store.host), (store.host, site.host))])
    await asyncio.sleep(8)
    if IS_CONTROL:
        north["circuits"][0]["max_base_load_amps"] = ADDED_AMPS
    else:
        north["chargers"].append({"id": "north-2", "circuit": "main", "max_amps": ADDED_AMPS, "protocol": "ocpp"})
    await cluster.call_api("PUT", "/v1/depots/north", north)
    await asyncio.sleep(15)
    print(await cluster.call_api("GET", "/v1/rules/feeder/status"))
    load_amps = sum(device.amps for device in devices) + ADDED_AMPS
    return load_amps <= TOTAL_AMPS, f"expected at most {TOTAL_AMPS} A under the total 15 s after the edit, got {load_amps} A"


run_scenario(add_load, site_depot_ids=["north"])
