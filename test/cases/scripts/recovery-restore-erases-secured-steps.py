"""An unconfirmed restore must not lift a cap that the chargers already hold as a step.

After the backup, a scheduled safety cap of 20 A reads secured. The store is restored and never confirmed.
With --control the cap is active at once instead of scheduled; the backup lacks it all the same.
"""

import asyncio
import time

from recovery_support import IS_CONTROL, restore_backup, run_cli, take_backup
from testbed import format_time, make_depot, run_scenario, wait_until

CAP_AMPS = 20


async def check_restore(cluster):
    await cluster.install_depots([make_depot("north", 64, "ab", fallback_amps=16)])
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: sum(cluster.get_amps().values()) == 64, 20, "both chargers have 32 A")
    backup_path = await take_backup(cluster)

    cap_start_time = time.time() + 20
    schedule = [] if IS_CONTROL else ["--start-time", format_time(cap_start_time)]
    print((await run_cli(cluster, "rule", "set", "works", "--tier", "safety", "--depot", "north", "--max-amps", CAP_AMPS, *schedule, "--wait")).stdout)

    def get_boot_amps():
        return {charger.id: min([charger.fallback_amps, *(amps for _, amps in charger.steps)]) for charger in cluster.chargers.values()}

    print("currents after a reboot, before the restore:", get_boot_amps())
    restore_time = time.time()
    await restore_backup(cluster, backup_path, "--ignore-old-logs")
    await asyncio.sleep(cap_start_time + 20 - time.time())
    print("currents after a reboot, after the restore:", get_boot_amps())
    cluster.print_timeline(restore_time, cap_start_time)
    condition = (await cluster.call_api("GET", "/v1/depots/north/status"))["condition"]
    excess_seconds = cluster.measure_seconds(lambda amps: sum(amps.values()) > CAP_AMPS, cap_start_time)
    print(f"expected at most {CAP_AMPS} A from the cap's start while unconfirmed; got {sum(cluster.get_amps().values())} A, "
          f"{excess_seconds:.1f} s above the cap, condition={condition}")
    return excess_seconds > 0


run_scenario(check_restore)
