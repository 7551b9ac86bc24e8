"""After a takeover beside a cut-off charger, a dry run omits a vehicle that the write stops.

Two vehicles have 7 A each under a cap of 14 A. One charger is cut off, and the depot's owner gets SIGTERM.
Then a cap of 0 A for the other charger is previewed and saved. With --control the owner keeps running.
"""

import asyncio
import signal
import sys

from recovery_support import set_link
from testbed import make_depot, run_scenario, wait_until


async def run_test(cluster):
    await cluster.install_depots([make_depot("north", 64, ["north-1", "north-2"])])
    await cluster.call_api("PUT", "/v1/rules/cap", {"tier": "utility", "scope": {"depot": "north"}, "max_amps": 14})
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: set(cluster.get_amps().values()) == {7}, 10, "both vehicles charge at 7 A")
    await asyncio.sleep(2)
    # Loss without a disconnect, as when an uplink fails.
    cluster.chargers["north-1"].set_loss(1)
    if "--control" not in sys.argv:
        await cluster.stop_node(await cluster.get_owner("north"), signal.SIGTERM)
    set_link(cluster.chargers["north-1"], False)
    await asyncio.sleep(6)
    explanation = await cluster.call_api("GET", "/v1/chargers/north-2/explanation")
    print(explanation["explanation"])
    if explanation["target_amps"] != 7 or cluster.get_amps()["north-2"] != 7:
        raise RuntimeError(f"north-2 does not have a target and limit of 7 A: {explanation}")
    rule = {"tier": "operator", "scope": {"charger": "north-2"}, "max_amps": 0}
    preview = await cluster.call_api("PUT", "/v1/rules/stop?dry_run=true", rule)
    print("dry run:", preview)
    print("dry run of a depot cap of 12 A:", await cluster.call_api(
        "PUT", "/v1/rules/cap?dry_run=true", {"tier": "utility", "scope": {"depot": "north"}, "max_amps": 12}))
    await cluster.call_api("PUT", "/v1/rules/stop", rule)
    await wait_until(lambda: cluster.get_amps()["north-2"] == 0, 10, "north-2 stops")
    changes = [(change["charger"], change["old_target_amps"], change["new_target_amps"]) for change in preview["target_changes"]]
    print(f"saving stopped north-2 (7 A to 0 A); the dry run had target_changes {changes} and paused_count {preview.get('paused_count', 0)}")
    return ("north-2", 7, 0) not in changes or preview.get("paused_count", 0) != 1


run_scenario(run_test)
