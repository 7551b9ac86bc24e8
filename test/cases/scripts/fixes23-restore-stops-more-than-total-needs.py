"""During an unconfirmed restore, a total of 40 A over eight vehicles stops most of them, although six minimums fit.

The total was deleted after the backup. South's chargers are offline during the restore, and return one by one.
With --control the restore is confirmed before they return.
"""

import asyncio

from recovery_support import IS_CONTROL, restore_backup, run_cli, set_link, take_backup
from testbed import make_depot, run_scenario

TOTAL_AMPS, MIN_AMPS, SOUTH_IDS = 40, 6, "cdefgh"


async def set_south_links(cluster, is_up):
    for charger_id in SOUTH_IDS:
        set_link(cluster.chargers[charger_id], is_up)
        await asyncio.sleep(0.03)


async def check_vehicles(cluster):
    await cluster.install_depots([make_depot("north", 64, "ab"), make_depot("south", 600, SOUTH_IDS)])
    await cluster.call_api("PUT", "/v1/rules/feeder", {"tier": "safety", "scope": {"fleet": True}, "total_max_amps": TOTAL_AMPS})
    for charger_id in "ab":
        cluster.chargers[charger_id].set_demand(32)
    await asyncio.sleep(5)
    backup_path = await take_backup(cluster)
    await cluster.call_api("DELETE", "/v1/rules/feeder")
    for charger_id in SOUTH_IDS:
        cluster.chargers[charger_id].set_demand(32)
    await asyncio.sleep(4)
    await set_south_links(cluster, False)
    await restore_backup(cluster, backup_path, "--ignore-old-logs")
    await asyncio.sleep(5)
    if IS_CONTROL:
        await run_cli(cluster, "cluster", "confirm", "--confirm-current")
    await set_south_links(cluster, True)
    await asyncio.sleep(5)
    running_count = sum(amps > 0 for amps in cluster.get_amps().values())
    print(cluster.get_amps(), (await cluster.get_rule_status("feeder"))["budgets"])
    print(f"{running_count} vehicles charge (expected {TOTAL_AMPS // MIN_AMPS})")
    return running_count < TOTAL_AMPS // MIN_AMPS


run_scenario(check_vehicles)
