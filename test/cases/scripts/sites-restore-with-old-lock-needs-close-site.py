"""A running site node must get its depot back after a restore, without an attestation that it is off.

The site's machine was replaced after the backup, so it has another lock. --control takes the backup after the replacement.
"""

import asyncio
import json
import os
import shutil
import subprocess

from record_cluster import IS_CONTROL, PORT, run_scenario, wait_until
from record_devices import NativeCharger


async def run_cli(cluster, *arguments):
    environment = {**os.environ, "AMPGRANT_TOKEN": cluster.tokens["admin"], "AMPGRANT_API_URL": ",".join(f"http://{node.host}:{PORT}" for node in cluster.get_nodes("api"))}
    result = await asyncio.to_thread(subprocess.run, [cluster.binary, *map(str, arguments)], capture_output=True, text=True, env=environment, timeout=60)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


async def is_site_owner(cluster):
    return any(depot.get("owner") == "site-north" for depot in (await cluster.call_api("GET", "/v1/depots"))["depots"])


async def run_test(cluster):
    site, stores, backup_path = cluster.find_node("site-north"), cluster.get_nodes("store"), cluster.directory / "backup"
    depot = {"id": "north", "site_node": True, "offline_percent": 100, "circuits": [{"id": "main", "rating_amps": 100}], "chargers": [{"id": "c1", "circuit": "main", "max_amps": 32}]}
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [depot]})
    await wait_until(lambda: is_site_owner(cluster), 60, "the site owns the depot", 0.3)
    cluster.issue_certificates(["c1"])
    charger = NativeCharger(cluster, "c1", nodes=[site, cluster.get_nodes("gateway")[0]], requests_standby=False)
    charger.plug_vehicle()
    await wait_until(lambda: charger.amps, 30, "the vehicle charges")
    await asyncio.sleep(3)
    await run_cli(cluster, "cluster", "backup", backup_path)
    await cluster.stop_node(site)
    await asyncio.sleep(7)
    await cluster.call_api("POST", "/v1/depots/north/close-site")
    shutil.rmtree(cluster.directory / "cluster" / site.name / "lock")
    cluster.start_node(site)
    await wait_until(lambda: is_site_owner(cluster), 60, "the new site owns the depot", 0.3)
    await asyncio.sleep(5)
    if IS_CONTROL:
        await run_cli(cluster, "cluster", "backup", backup_path)
    for store in stores:
        await cluster.stop_node(store)
    members = [f"--member={store.name}={store.host}:{PORT}={cluster.directory / 'cluster' / store.name / 'data'}" for store in stores]
    cluster.tokens["admin"] = json.loads(await run_cli(cluster, "cluster", "restore", backup_path, "--confirm-stopped", "--ignore-old-logs", "--json", *members))["token"]
    for store in stores:
        cluster.start_node(store)
    await wait_until(cluster.has_quorum, 60, "the stores have a quorum", 0.2)
    await asyncio.sleep(10)
    print(await run_cli(cluster, "cluster", "confirm", "--confirm-current"))
    await asyncio.sleep(40)
    print("problems:", (await cluster.call_api("GET", "/v1/cluster"))["problems"])
    is_owner, amps = await is_site_owner(cluster), charger.amps
    if not is_owner:
        print("close-site returns", await cluster.send_request("POST", "/v1/depots/north/close-site"))
    return is_owner and amps > 0, f"40 s after the confirmation, expected that the running site serves its vehicle; it owns the depot: {is_owner}, limit: {amps} A"


run_scenario(run_test, site_depot_ids=["north"])
