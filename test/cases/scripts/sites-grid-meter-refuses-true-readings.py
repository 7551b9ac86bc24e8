"""A truthful grid meter's readings must be accepted after an OCPP vehicle has lowered its draw, and no vehicle may stop for that.

Three OCPP buses sample each minute, as by default. Just after a sample they taper from 32 A to 8 A. A van uses current that the meter frees.
With --control, they sample every 4 s.
"""

import asyncio
import itertools
import math
import time

from record_cluster import IS_CONTROL, run_scenario, start_task, wait_until
from record_devices import NativeCharger, OcppStation

BASE_LOAD_AMPS, BUS_IDS = 5, ["bus-1", "bus-2", "bus-3"]


async def report_readings(cluster, devices, results):
    for sequence in itertools.count(1):
        amps = BASE_LOAD_AMPS + math.ceil(sum(device.plugs[0].draw_amps for device in devices))
        results.append(await cluster.send_request("PUT", "/v1/depots/north/circuits/main/base-load", {"amps": [amps] * 3, "includes_chargers": True, "sequence": sequence}, "meter"))
        await asyncio.sleep(1)


async def run_test(cluster):
    chargers = [{"id": "van-1", "circuit": "main", "max_amps": 32, "phases": [1]},
                *({"id": bus_id, "circuit": "main", "max_amps": 32, "phases": [1], "protocol": "ocpp", "ocpp": {"trust": "leased"}} for bus_id in BUS_IDS)]
    await cluster.call_api("PUT", "/v1/depots/north", {"circuits": [{"id": "main", "rating_amps": 156, "max_base_load_amps": 60}], "chargers": chargers})
    for bus_id in BUS_IDS:
        await cluster.call_api("PUT", f"/v1/rules/{bus_id}", {"tier": "operator", "scope": {"charger": bus_id}, "priority": 1, "floor_amps": 32})
    cluster.issue_certificates(["van-1"])
    passwords, van, results = await cluster.create_passwords(BUS_IDS), NativeCharger(cluster, "van-1", reports_current=True, phase_count=1), []
    buses = [OcppStation(cluster, bus_id, passwords[bus_id], sample_seconds=4 if IS_CONTROL else 60, phase_count=1) for bus_id in BUS_IDS]
    await wait_until(lambda: all(len(bus.profiles) == 2 for bus in buses) and van.grant_id[1], 30, "each charger has a limit")
    start_task(report_readings(cluster, [van, *buses], results))
    await asyncio.sleep(20)
    for device in (*buses, van):
        device.plug_vehicle(vehicle=device.id)
    await wait_until(lambda: van.amps >= 20 and all(bus.amps == 32 for bus in buses), 200, "the van uses current that the meter frees")
    await asyncio.sleep(5)
    for bus in buses:
        bus.plugs[0].sample_time = 0
    await asyncio.sleep(1)
    for bus in buses:
        bus.plugs[0].vehicle_max_amps = 8
    results.clear()
    start_time, stopped_seconds = time.time(), 0
    while time.time() < start_time + 75:
        await asyncio.sleep(1)
        stopped_seconds += not van.amps
    refusals = [response["detail"] for status, response in results if status == 422]
    print("the first refusal:", refusals[:1], "the van's limit at the end:", van.amps)
    return not stopped_seconds, f"expected that the van charges on; it had 0 A for {stopped_seconds} s, and {len(refusals)} of {len(results)} true readings got 422"


run_scenario(run_test)
