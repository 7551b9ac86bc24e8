#!/usr/bin/env python3
"""cluster confirm must state a recovered time that is not after an acknowledged write which the state lacks.

The recovery token is lost, so the admin takes a backup and restores that.
With --control there is only the first restore.
"""

import asyncio
import time
from datetime import datetime

from recovery_support import IS_CONTROL, restore_backup, run_cli, take_backup
from testbed import make_depot, run_scenario


async def check_restore(cluster):
    await cluster.install_depots([make_depot("north", 64, "ab", fallback_amps=6)])
    backup_path, admin_token = await take_backup(cluster), cluster.token
    await asyncio.sleep(2)
    await run_cli(cluster, "rule", "set", "hot-panel", "--tier", "safety", "--depot", "north", "--max-amps", "20", "--wait")
    acknowledgement_time = time.time()
    await asyncio.sleep(10)
    await restore_backup(cluster, backup_path, "--ignore-old-logs")
    if not IS_CONTROL:
        await run_cli(cluster, "token", "enable", "--all")
        cluster.token = admin_token
        await restore_backup(cluster, await take_backup(cluster, "second.backup"), "--ignore-old-logs")
    print((await run_cli(cluster, "cluster", "confirm", expected_exit_code=3)).stdout.splitlines()[0])
    recovered_time = datetime.fromisoformat((await cluster.call_api("GET", "/v1/cluster"))["recovery"]["recovered_time"]).timestamp()
    has_rule = (await cluster.send_request("GET", "/v1/rules/hot-panel"))[0] == 200
    print(f"expected recovered_time before the lost rule's acknowledgement; got {recovered_time - acknowledgement_time:+.1f} s from it, has_rule={has_rule}")
    return recovered_time > acknowledgement_time and not has_rule


run_scenario(check_restore)
