"""A restore repeats the revocations in the log that it replaces, also if it is itself repeated.

A key is revoked, reinstated and revoked again. All servers stop. The admin restores a backup from the first
revocation by mistake, and then one from the reinstatement. With --control only the latter is restored, twice.
"""

import asyncio

from recovery_support import IS_CONTROL, restore_backup, run_cli, take_backup
from testbed import make_depot, run_scenario


async def check_revocation(cluster):
    await cluster.install_depots([make_depot("north", 64, "a")])
    certificate_path = cluster.directory / "certificates/a.crt"
    await run_cli(cluster, "key", "revoke", certificate_path)
    older_path = await take_backup(cluster, "older.backup")
    await run_cli(cluster, "key", "reinstate", certificate_path)
    newer_path = await take_backup(cluster, "newer.backup")
    await run_cli(cluster, "key", "revoke", certificate_path)
    await asyncio.sleep(3)

    await asyncio.gather(*map(cluster.stop_node, cluster.nodes))
    for node in cluster.nodes:
        if node.role != "store":
            cluster.start_node(node)
    for path in (newer_path if IS_CONTROL else older_path, newer_path):
        await restore_backup(cluster, path)
        await asyncio.sleep(3)
    await run_cli(cluster, "cluster", "confirm", "--confirm-current")
    key_count = len((await cluster.call_api("GET", "/v1/revoked-keys"))["key_ids"] or [])
    print(f"revoked keys after the confirmation: {key_count} (expected 1)")
    return key_count != 1


run_scenario(check_revocation)
