"""A total does not read enforced once acknowledged readings of two circuits exceed it in their sum.

With --control they are on different phases, and the total must stay enforced.
"""

from recovery_support import IS_CONTROL
from testbed import make_depot, run_scenario, wait_until

ROUND_COUNT = 40


async def check_status(cluster):
    async def is_enforced():
        return (await cluster.get_rule_status("feeder"))["status"] == "enforced"

    async def report_reading(circuit_id, amps):
        await cluster.call_api("PUT", f"/v1/depots/north/circuits/{circuit_id}/base-load", {"amps": amps})

    depot = make_depot("north", 200, "a")
    depot["circuits"] += [{"id": circuit_id, "parent": "main", "rating_amps": 100, "max_base_load_amps": 5} for circuit_id in ("left", "right")]
    await cluster.install_depots([depot])
    await cluster.call_api("PUT", "/v1/rules/feeder", {"tier": "utility", "scope": {"fleet": True}, "total_max_amps": 60})
    await report_reading("left", [40, 0, 0])
    wrong_count = 0
    for _ in range(ROUND_COUNT):
        await report_reading("right", [0, 0, 0])
        await wait_until(is_enforced, 30, "the total is enforced")
        await report_reading("right", [0, 40, 0] if IS_CONTROL else [40, 0, 0])
        wrong_count += await is_enforced() != IS_CONTROL
    print(f"wrong states: {wrong_count} of {ROUND_COUNT}")
    return wrong_count


run_scenario(check_status)
