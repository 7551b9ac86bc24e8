"""A charger that reports a limit above its grant and its max_amps counts at that limit.

The pilot signal of charger faulty stays at 32 A. It reports that as limit_amps, and has no meter. An admin lowers
its max_amps to 16 A, and a safety cap of 48 A follows. --control leaves max_amps at 32 A.
"""

import asyncio

from grants_support import IS_CONTROL
from testbed import make_depot, run_scenario, wait_until

CAP_AMPS = 48


async def check_derating(cluster):
    depot = make_depot("north", 64, ["faulty", "neighbour"])
    await cluster.install_depots([depot])
    faulty, neighbour = cluster.chargers.values()
    faulty.set_demand(32)
    neighbour.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {32}, 10, "every limit is 32 A")
    faulty.get_amps = lambda: 32
    if not IS_CONTROL:
        depot["chargers"][0]["max_amps"] = 16
        await cluster.call_api("PATCH", "/v1/topology", {"depots": [depot]})
    await asyncio.sleep(2)
    await cluster.call_api("PUT", "/v1/rules/hot-panel", {"tier": "safety", "scope": {"depot": "north"}, "max_amps": CAP_AMPS})
    await asyncio.sleep(15)

    report = await cluster.call_api("GET", "/v1/chargers/faulty/explanation")
    print("faulty:", {field: report.get(field) for field in ("limit_amps", "exposure_amps", "fault")})
    load_amps, status = sum(cluster.get_amps().values()), (await cluster.get_rule_status("hot-panel"))["status"]
    print(f"reported limits 15 s after the cap: expected at most {CAP_AMPS} A, got {load_amps} A, and the cap is {status}")
    return load_amps > CAP_AMPS


run_scenario(check_derating)
