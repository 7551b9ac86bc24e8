"""Under a total of 34 A, four vehicles with a minimum of 6 A charge. Others stay paused although 10 A are left above those minimums."""

import asyncio
import sys

from testbed import make_depot, run_scenario, wait_until

TOTAL_AMPS = 34
HIGH_MIN_AMPS = 6 if "--control" in sys.argv else 8
MIN_AMPS_BY_CHARGER = {"a1": 6, "a2": 6, "a3": HIGH_MIN_AMPS, "b1": 6, "b2": 6, "b3": 6, "c1": 6, "c2": HIGH_MIN_AMPS}


async def check_pauses(cluster):
    depots = [make_depot(depot_id, 200, [charger_id for charger_id in MIN_AMPS_BY_CHARGER if charger_id.startswith(depot_id)]) for depot_id in "abc"]
    for charger in (charger for depot in depots for charger in depot["chargers"]):
        charger["min_amps"] = MIN_AMPS_BY_CHARGER[charger["id"]]
    await cluster.install_depots(depots)
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {32}, 20, "every vehicle gets 32 A")
    await asyncio.sleep(2)
    rule = {"tier": "utility", "scope": {"fleet": True}, "total_max_amps": TOTAL_AMPS}
    preview = await cluster.call_api("PUT", "/v1/rules/total?dry_run=true", rule)
    await cluster.call_api("PUT", "/v1/rules/total", rule)
    await asyncio.sleep(15)
    amps = cluster.get_amps()
    paused_ids = [charger_id for charger_id in amps if not amps[charger_id]]
    spare_amps = TOTAL_AMPS - sum(MIN_AMPS_BY_CHARGER[charger_id] for charger_id in amps if amps[charger_id])
    print(f"limits: {amps}; {spare_amps} A are left above the minimums; {len(paused_ids)} vehicles are paused, and {preview['paused_count']} in the dry run")
    return any(MIN_AMPS_BY_CHARGER[charger_id] <= spare_amps for charger_id in paused_ids) or len(paused_ids) != preview["paused_count"]


run_scenario(check_pauses, gateway_count=2)
