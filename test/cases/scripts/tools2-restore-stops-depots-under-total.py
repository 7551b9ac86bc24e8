"""After a restore, an offline depot stops no vehicle of another depot under a total that held in the backup.

North has two vehicles. South's chargers are offline during the restore, and return one by one before its
confirmation. With --offline they stay offline for longer than a lease, and with --control they never go offline.
"""

import asyncio
import sys
import time

from recovery_support import IS_CONTROL, restore_backup, run_cli, set_link, take_backup
from testbed import make_depot, run_scenario, wait_until

TOTAL_AMPS, SOUTH_IDS = 36, "cdefghijklmnopqr"


async def set_south_links(cluster, is_up):
    for charger_id in "" if IS_CONTROL else SOUTH_IDS:
        set_link(cluster.chargers[charger_id], is_up)
        await asyncio.sleep(0.03)


async def check_vehicles(cluster):
    async def is_total_settled():
        return min(cluster.get_amps()[charger_id] for charger_id in "ab") >= 12 and (await cluster.get_rule_status("feeder"))["status"] == "enforced"

    await cluster.install_depots([make_depot("north", 64, "ab"), make_depot("south", 600, SOUTH_IDS)])
    await cluster.call_api("PUT", "/v1/rules/feeder", {"tier": "utility", "scope": {"fleet": True}, "total_max_amps": TOTAL_AMPS})
    for charger_id in "ab":
        cluster.chargers[charger_id].set_demand(32)
    await wait_until(lambda: not any(cluster.get_amps()[charger_id] for charger_id in SOUTH_IDS), 40, "south has no current")
    await set_south_links(cluster, False)
    await asyncio.sleep(3)
    await wait_until(is_total_settled, 40, "both vehicles charge under the enforced total")

    backup_path, start_time = await take_backup(cluster), time.time()
    await restore_backup(cluster, backup_path)
    await asyncio.sleep(5)
    await (asyncio.sleep(28) if "--offline" in sys.argv else set_south_links(cluster, True))
    await asyncio.sleep(3)
    await run_cli(cluster, "cluster", "confirm", "--confirm-current")
    await asyncio.sleep(3)
    stopped_seconds = cluster.measure_seconds(lambda amps: min(amps["a"], amps["b"]) == 0, start_time)
    exceeded_seconds = cluster.measure_seconds(lambda amps: sum(amps.values()) > TOTAL_AMPS, start_time)
    print(f"a vehicle was stopped for {stopped_seconds:.1f} s, and the total was exceeded for {exceeded_seconds:.1f} s (expected 0)")
    return stopped_seconds + exceeded_seconds > 0


run_scenario(check_vehicles)
