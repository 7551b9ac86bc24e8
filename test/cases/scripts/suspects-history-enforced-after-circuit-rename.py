#!/usr/bin/env python3
"""The cap history ends a rule's interval when its circuit is renamed or removed.

Two depots have a safety cap of 20 A on circuit panel. With allow_loosening, one renames that circuit and the other
removes it. Both rules then cap nothing. --control leaves out the edits.
"""

import asyncio
import time
from urllib.parse import quote

from testbed import format_time, run_scenario, wait_until
from recovery_support import IS_CONTROL, run_cli

CAP_AMPS = 20


def build_depot(depot_id, circuit_id):
    panels = [] if circuit_id == "main" else [{"id": circuit_id, "parent": "main", "rating_amps": 64}]
    return {"id": depot_id, "circuits": [{"id": "main", "rating_amps": 100}, *panels],
            "chargers": [{"id": f"{depot_id}-{index}", "circuit": circuit_id, "max_amps": 32} for index in range(2)]}


async def check_history(cluster):
    new_circuit_ids = {"renamed": "panel-1", "removed": "main"}
    await cluster.install_depots([build_depot(depot_id, "panel") for depot_id in new_circuit_ids])
    for depot_id in new_circuit_ids:
        await cluster.call_api("PUT", f"/v1/rules/{depot_id}?wait=enforced", {"tier": "safety", "scope": {"depot": depot_id, "circuit": "panel"}, "max_amps": CAP_AMPS})
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {10}, 20, "every limit is 10 A")
    if not IS_CONTROL:
        for depot_id, circuit_id in new_circuit_ids.items():
            confirmation = "&confirm_rewired=removed-0,removed-1" if depot_id == "removed" else ""
            await cluster.call_api("PUT", f"/v1/depots/{depot_id}?allow_loosening=true{confirmation}", build_depot(depot_id, circuit_id))
    await asyncio.sleep(3)
    start_time = time.time()
    await asyncio.sleep(10)

    wrong_intervals = []
    for depot_id in new_circuit_ids:
        amps = sum(amps for charger_id, amps in cluster.get_amps().items() if charger_id.startswith(depot_id))
        history = await cluster.call_api("GET", f"/v1/rules/{depot_id}/history?from={quote(format_time(start_time))}")
        print(f"{depot_id}: {amps} A, status {(await cluster.get_rule_status(depot_id))['status']}")
        print((await run_cli(cluster, "rule", "history", depot_id)).stdout)
        wrong_intervals += [(depot_id, amps) for interval in history.get("intervals") or [] if interval["state"] == "enforced" and amps > CAP_AMPS]
    print(f"expected no enforced interval while the limits exceed {CAP_AMPS} A; got (depot, amperes) {wrong_intervals}")
    return wrong_intervals


run_scenario(check_history)
