"""A lower offline limit must reach connected chargers in an unconfirmed restore, also if their leases are not renewed.

All stores and controllers stop, and a backup is restored by the manual's steps, so no controller is a witness. An edit then lowers offline_percent from 100 to 25.
With --control, the controllers keep running through the restore.
"""

import asyncio
import json
import os
import shutil
import subprocess

from record_cluster import IS_CONTROL, PORT, run_scenario, wait_until
from record_devices import NativeCharger

CHARGER_IDS, OFFLINE_LIMIT_AMPS = ("north-1", "north-2"), 16


async def run_cli(cluster, *arguments):
    environment = {**os.environ, "AMPGRANT_TOKEN": cluster.tokens["admin"], "AMPGRANT_API_URL": ",".join(f"http://{node.host}:{PORT}" for node in cluster.get_nodes("api"))}
    return (await asyncio.to_thread(subprocess.run, [cluster.binary, *arguments], stdout=subprocess.PIPE, text=True, env=environment, timeout=120, check=True)).stdout


async def restore_backup(cluster, backup_path):
    stores, members = cluster.get_nodes("store"), []
    stopped_nodes = stores if IS_CONTROL else cluster.get_nodes("controller") + stores
    for node in stopped_nodes:
        await cluster.stop_node(node)
    for node in stores:
        shutil.rmtree(data_directory := cluster.directory / "cluster" / node.name / "data")
        members.append(f"--member={node.name}={node.host}:{PORT}={data_directory}")
    cluster.tokens["admin"] = json.loads(await run_cli(cluster, "cluster", "restore", backup_path, "--confirm-stopped", "--json", *members))["token"]
    for node in stopped_nodes:
        cluster.start_node(node)


async def run_test(cluster):
    depot = {"id": "north", "offline_percent": 100, "circuits": [{"id": "main", "rating_amps": 64}],
             "chargers": [{"id": charger_id, "circuit": "main", "max_amps": 32} for charger_id in CHARGER_IDS]}
    await cluster.call_api("PUT", "/v1/depots/north?allow_loosening=true", depot)
    cluster.issue_certificates(CHARGER_IDS)
    devices = [NativeCharger(cluster, charger_id) for charger_id in CHARGER_IDS]
    for device in devices:
        device.plug_vehicle()
    await wait_until(lambda: all(device.fallback_amps == 32 for device in devices), 60, "both fallbacks are 32 A")
    await run_cli(cluster, "cluster", "backup", cluster.directory / "ampgrant.backup")
    await restore_backup(cluster, cluster.directory / "ampgrant.backup")
    await asyncio.sleep(8)
    await cluster.call_api("PUT", "/v1/depots/north", {**depot, "offline_percent": 25})
    await wait_until(lambda: sum(device.fallback_amps for device in devices) <= OFFLINE_LIMIT_AMPS, 40)
    status = await cluster.call_api("GET", "/v1/depots/north/status")
    print(status["offline"], [(device.amps, device.fallback_amps) for device in devices])
    if not all(charger["responsive"] for charger in status["chargers"]):
        raise RuntimeError(f"a charger is not responsive: {status['chargers']}")
    fallback_amps = sum(device.fallback_amps for device in devices)
    return fallback_amps <= OFFLINE_LIMIT_AMPS, f"expected fallbacks of at most {OFFLINE_LIMIT_AMPS} A within 40 s of the edit, got {fallback_amps} A"


run_scenario(run_test)
