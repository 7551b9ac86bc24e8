"""Pending billing messages must reach the CSMS after their charger is removed from a depot with a site node.

While the CSMS is down, two OCPP chargers each run one transaction. One charger is then removed from the topology, both are switched off, and the CSMS returns.
With --control, the depot has no site node.
"""

import asyncio
import time

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import Csms, OcppStation

CHARGER_IDS, DELIVERY_TIMEOUT_SECONDS = ("kept", "removed"), 90


def make_depot(charger_ids):
    chargers = [{"id": charger_id, "circuit": "main", "max_amps": 32, "protocol": "ocpp", "settle_seconds": 1, "ocpp": {"trust": "acknowledged", "resume_id_tag": "DEPOT"}}
                for charger_id in charger_ids]
    return {"id": "north", "site_node": not IS_CONTROL, "offline_percent": 100, "circuits": [{"id": "main", "rating_amps": 100}], "chargers": chargers}


async def run_test(cluster):
    def count_stops(charger_id):
        return sum(entry["kind"] == "billing_received" and entry["charger"] == charger_id and entry["action"] == "StopTransaction" for entry in cluster.record)

    async def has_drained():
        return [charger["id"] for charger in (await cluster.call_api("GET", "/v1/depots/north/status"))["chargers"]] == ["kept"]

    csms = await Csms(cluster).start_server()
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [make_depot(CHARGER_IDS)]})
    passwords = await cluster.create_passwords(CHARGER_IDS)
    stations = [OcppStation(cluster, charger_id, passwords[charger_id], nodes=cluster.get_nodes("gateway" if IS_CONTROL else "site")) for charger_id in CHARGER_IDS]
    await wait_until(lambda: all(station.profiles for station in stations), 60, "the setup of the stations")
    await asyncio.sleep(4)
    csms.set_mode("down")
    await asyncio.sleep(2)
    for station in stations:
        station.plug_vehicle(vehicle="van")
    await asyncio.sleep(5)
    for station in stations:
        station.unplug_vehicle()
    await wait_until(lambda: not any(station.billing_queue for station in stations), 30, "each billing message has a result")
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [make_depot(["kept"])]})
    await wait_until(has_drained, 60, "the removed charger has drained", 0.5)
    for station in stations:
        station.set_online(False)
    csms.set_mode("up")
    start_time = time.time()
    await wait_until(lambda: count_stops("kept"), DELIVERY_TIMEOUT_SECONDS, "the CSMS has the stop of the charger that is kept")
    if await wait_until(lambda: count_stops("removed"), start_time + DELIVERY_TIMEOUT_SECONDS - time.time()):
        return True, f"the CSMS has both stops after {time.time() - start_time:.1f} s"
    print(await cluster.call_api("GET", "/v1/billing"))
    await cluster.stop_node(cluster.find_node("site-north"))
    print("delivered after the site's end:", await wait_until(lambda: count_stops("removed"), 30))
    return False, f"expected the removed charger's StopTransaction within {DELIVERY_TIMEOUT_SECONDS} s of the CSMS's return, actual none"


run_scenario(run_test, site_depot_ids=[] if IS_CONTROL else ["north"], uses_csms=True)
