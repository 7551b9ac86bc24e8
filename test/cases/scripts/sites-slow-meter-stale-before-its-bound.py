"""A slow meter's reading may be up to 7 s late, also beside another meter.

The slow meter has a period of 5 s, and its readings are 6.9 s late. With --control, they are 6.3 s late.
"""

import asyncio
import time

from record_cluster import IS_CONTROL, run_scenario, start_task, wait_until
from record_devices import NativeCharger

PERIOD_SECONDS, DELAY_SECONDS = 5, 6.3 if IS_CONTROL else 6.9


async def send_reading(cluster, circuit_id):
    await cluster.call_api("PUT", f"/v1/depots/north/circuits/{circuit_id}/base-load", {"amps": [0, 0, 0]}, "meter")


async def run_test(cluster):
    async def report_each_second():
        while True:
            await send_reading(cluster, "fast")
            await asyncio.sleep(1)

    circuits = [{"id": "main", "rating_amps": 300}, {"id": "fast", "parent": "main", "rating_amps": 100, "max_base_load_amps": 20},
                {"id": "slow", "parent": "main", "rating_amps": 100, "max_base_load_amps": 100, "meter_period_seconds": PERIOD_SECONDS}]
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [{"id": "north", "circuits": circuits, "chargers": [{"id": "c1", "circuit": "slow", "max_amps": 16}]}]})
    cluster.issue_certificates(["c1"])
    charger = NativeCharger(cluster, "c1")
    start_task(report_each_second())
    await wait_until(lambda: charger.grant_id[1], 30, "the charger has a limit")
    charger.plug_vehicle()
    start_time = int(time.time()) + 2.9
    for index in range(4):
        await asyncio.sleep(start_time + index * (PERIOD_SECONDS + DELAY_SECONDS) - time.time())
        await send_reading(cluster, "slow")
    await asyncio.sleep(2)
    if not charger.amps:
        raise RuntimeError("the vehicle does not charge beside a valid reading")
    stop_times = [round(entry["time"] - start_time, 2) for entry in cluster.record if entry["kind"] == "limit" and entry["time"] > start_time + 1 and not entry["amps"]]
    return not stop_times, f"readings every {PERIOD_SECONDS + DELAY_SECONDS} s: expected no stop, actual stops at {stop_times} s"


run_scenario(run_test)
