"""The review of a restore names a depot whose owner has not reported, even after its chargers have moved to another.

With --control the topology is not edited.
"""

import asyncio

from recovery_support import IS_CONTROL, restore_backup, take_backup
from testbed import make_depot, run_scenario


async def check_review(cluster):
    await cluster.install_depots([make_depot("north", 64, "a"), make_depot("south", 64, "b")])
    backup_path = await take_backup(cluster)
    owner = await cluster.get_owner("north")
    assert owner != await cluster.get_owner("south")
    await asyncio.gather(*map(cluster.stop_node, [owner, *cluster.get_nodes("store")]))
    await restore_backup(cluster, backup_path)
    if not IS_CONTROL:
        await cluster.call_api("PATCH", "/v1/topology", {"depots": [make_depot("south", 64, "ab")], "removed_depots": ["north"]})
    await asyncio.sleep(10)
    depot_ids = (await cluster.call_api("GET", "/v1/cluster"))["recovery"].get("unreported_depots")
    print(f"unreported_depots is {depot_ids} (expected ['north'])")
    return depot_ids != ["north"]


run_scenario(check_review)
