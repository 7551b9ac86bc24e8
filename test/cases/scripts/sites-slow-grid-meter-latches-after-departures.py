"""Departures just before a slow grid meter's readings must not become an observed maximum.

The base load is a constant 40 A, of at most 50 A. The meter reports every 15 s, and its readings are 2 s old. A vehicle leaves in each of two successive delays.
With --control, they leave just before the measurements.
"""

import asyncio

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import NativeCharger

BASE_LOAD_AMPS, PERIOD_SECONDS, AGE_SECONDS, CHARGER_IDS = 40, 15, 2, ["c1", "c2", "c3", "c4"]


async def run_test(cluster):
    circuit = {"id": "main", "rating_amps": 200, "max_base_load_amps": 50, "meter_period_seconds": PERIOD_SECONDS}
    depot = {"id": "north", "circuits": [circuit], "chargers": [{"id": charger_id, "circuit": "main", "max_amps": 32} for charger_id in CHARGER_IDS]}
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [depot]})
    cluster.issue_certificates(CHARGER_IDS)
    chargers = [NativeCharger(cluster, charger_id, reports_current=True) for charger_id in CHARGER_IDS]
    for charger in chargers:
        charger.plug_vehicle()
    await wait_until(lambda: all(charger.amps == 32 for charger in chargers), 30, "each vehicle charges")
    for sequence, leaving in enumerate([[], chargers[:1], chargers[1:2], []], 1):
        for charger in leaving if IS_CONTROL else ():
            charger.unplug_vehicle()
        amps = BASE_LOAD_AMPS + sum(charger.plugs[0].draw_amps for charger in chargers)
        await asyncio.sleep(0.5)
        for charger in () if IS_CONTROL else leaving:
            charger.unplug_vehicle()
        await asyncio.sleep(AGE_SECONDS - 0.5)
        await cluster.call_api("PUT", "/v1/depots/north/circuits/main/base-load", {"amps": [amps] * 3, "includes_chargers": True, "sequence": sequence}, "meter")
        await asyncio.sleep(PERIOD_SECONDS - AGE_SECONDS)
    base_load = (await cluster.call_api("GET", "/v1/depots/north/status"))["circuits"][0]["base_load"]
    return not base_load.get("observed_max_amps"), f"expected no observed maximum beside a constant {BASE_LOAD_AMPS} A, actual {base_load}"


run_scenario(run_test)
