"""A stopped meter's high reading lasts through a restore, or the review of the restore names that meter.

After the backup, the base load rises to 80 A, above max_base_load_amps of 40 A, and the meter stops.
The admin follows the steps of docs/cli.md, with no change to repeat. With --control the backup has the reading.
"""

import asyncio
import re

from recovery_support import IS_CONTROL, restore_backup, run_cli, take_backup
from testbed import Meter, make_depot, run_scenario, wait_until

RATING_AMPS, BASE_LOAD_AMPS = 100, 80


async def check_restore(cluster):
    await cluster.install_depots([make_depot("north", RATING_AMPS, "ab", max_base_load_amps=40)])
    meter = cluster.meter = Meter(cluster, "north", "main", 10)
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: sum(cluster.get_amps().values()) == 64, 20, "the vehicles have 32 A")
    backup_path = await take_backup(cluster)
    meter.amps = BASE_LOAD_AMPS
    await wait_until(lambda: sum(cluster.get_amps().values()) == RATING_AMPS - BASE_LOAD_AMPS, 10, "the high reading cuts the chargers")
    meter.amps = None
    await asyncio.sleep(12)
    if IS_CONTROL:
        backup_path = await take_backup(cluster)

    await restore_backup(cluster, backup_path)
    await asyncio.sleep(12)
    review = await run_cli(cluster, "cluster", "confirm", expected_exit_code=None)
    print(review.stdout + review.stderr)
    names_meter = bool(re.search(r"\bmain\b", review.stdout + review.stderr))  # The id of the metered circuit.
    await run_cli(cluster, "cluster", "confirm", "--confirm-current", expected_exit_code=None if names_meter else 0)
    await asyncio.sleep(35)
    print((await run_cli(cluster, "status", "north")).stdout)
    load_amps = sum(cluster.get_amps().values()) + BASE_LOAD_AMPS
    print(f"expected at most {RATING_AMPS} A, or a review that names the stopped meter; got {load_amps} A 35 s after the confirmation, names_meter={names_meter}")
    return load_amps > RATING_AMPS and not names_meter


run_scenario(check_restore)
