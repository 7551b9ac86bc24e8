"""After a restore, a second device does not release the current that the first one holds.

The backup has the topology, but precedes the first connection of charger a. Its device gets a fallback of 16 A and is
cut off. A second device with that id is refused until the restore. With --control the backup follows the first connection.
"""

import asyncio
import time

from recovery_support import IS_CONTROL, restore_backup, run_cli, set_link, take_backup
from testbed import make_depot, run_scenario, wait_until

RATING_AMPS = 40


async def check_binding(cluster):
    await cluster.call_api("PUT", "/v1/topology", {"depots": [make_depot("north", RATING_AMPS, "ab", fallback_amps=16)]})
    backup_path = await take_backup(cluster)
    cluster.add_chargers({"a": {}, "b": {}})
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: cluster.get_amps() == {"a": 20, "b": 20} and cluster.chargers["a"].fallback_amps == 16, 30, "both vehicles have 20 A")
    await asyncio.sleep(2)
    if IS_CONTROL:
        backup_path = await take_backup(cluster)
    first_device = cluster.chargers["a-first"] = cluster.chargers.pop("a")
    set_link(first_device, False)
    cluster.add_chargers({"a": {}})
    cluster.chargers["a"].set_demand(32)
    await asyncio.sleep(5)
    if cluster.chargers["a"].grant_count:
        raise RuntimeError("the second device got a grant before the restore")

    start_time = time.time()
    await restore_backup(cluster, backup_path)
    await asyncio.sleep(8)
    review = await run_cli(cluster, "cluster", "confirm", expected_exit_code=None)
    print(review.stdout + review.stderr)
    await run_cli(cluster, "cluster", "confirm", "--confirm-current", expected_exit_code=None)
    await asyncio.sleep(40)
    cluster.print_timeline(start_time)
    print((await run_cli(cluster, "status", "north")).stdout)
    print(f"expected at most {RATING_AMPS} A after the first device's lease has ended; got {sum(cluster.get_amps().values())} A: {cluster.get_amps()}")
    return sum(cluster.get_amps().values()) > RATING_AMPS


run_scenario(check_binding)
