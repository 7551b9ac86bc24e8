"""A site node that restarts in an unconfirmed restore must go on serving its OCPP chargers.

A backup is restored by the manual's steps. The site is restarted before the confirmation, with its uplink up. All chargers stay connected and answer every call.
With --control, the site is not restarted.
"""

import asyncio
import json
import os
import shutil
import subprocess

from record_cluster import IS_CONTROL, PORT, run_scenario, wait_until
from record_devices import Csms, OcppStation

CHARGER_IDS = ("charging", "leaving")


async def run_cli(cluster, *arguments):
    environment = {**os.environ, "AMPGRANT_TOKEN": cluster.tokens["admin"], "AMPGRANT_API_URL": ",".join(f"http://{node.host}:{PORT}" for node in cluster.get_nodes("api"))}
    return (await asyncio.to_thread(subprocess.run, [cluster.binary, *arguments], stdout=subprocess.PIPE, text=True, env=environment, timeout=120, check=True)).stdout


async def restore_backup(cluster, backup_path):
    stores, members = cluster.get_nodes("store"), []
    for node in stores:
        await cluster.stop_node(node)
        shutil.rmtree(data_directory := cluster.directory / "cluster" / node.name / "data")
        members.append(f"--member={node.name}={node.host}:{PORT}={data_directory}")
    cluster.tokens["admin"] = json.loads(await run_cli(cluster, "cluster", "restore", backup_path, "--confirm-stopped", "--json", *members))["token"]
    for node in stores:
        cluster.start_node(node)


async def run_test(cluster):
    await Csms(cluster).start_server()
    chargers = [{"id": charger_id, "circuit": "main", "max_amps": 32, "protocol": "ocpp", "settle_seconds": 1, "ocpp": {"trust": "acknowledged", "resume_id_tag": "DEPOT"}}
                for charger_id in CHARGER_IDS]
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [
        {"id": "north", "site_node": True, "offline_percent": 100, "circuits": [{"id": "main", "rating_amps": 100}], "chargers": chargers}]})
    passwords, site = await cluster.create_passwords(CHARGER_IDS), cluster.find_node("site-north")
    charging, leaving = stations = [OcppStation(cluster, charger_id, passwords[charger_id], nodes=[site]) for charger_id in CHARGER_IDS]
    await wait_until(lambda: all(station.profiles for station in stations), 60, "the setup of the stations")
    await asyncio.sleep(4)
    for station in stations:
        station.plug_vehicle(vehicle="van")
    await wait_until(lambda: all(station.amps == 32 and not station.billing_queue for station in stations), 90, "both vehicles have 32 A")
    await run_cli(cluster, "cluster", "backup", cluster.directory / "ampgrant.backup")
    await restore_backup(cluster, cluster.directory / "ampgrant.backup")
    await asyncio.sleep(8)
    if not IS_CONTROL:
        await cluster.stop_node(site)
        cluster.start_node(site)
    await asyncio.sleep(10)
    await run_cli(cluster, "token", "enable", "--all")
    await run_cli(cluster, "cluster", "confirm", "--confirm-current")
    await asyncio.sleep(10)
    leaving.unplug_vehicle()
    await asyncio.sleep(60)

    errors, status_text = [], await run_cli(cluster, "status", "north")
    print(status_text, await run_cli(cluster, "cluster", "attest"))
    if not charging.websocket:
        raise RuntimeError("the station 'charging' is not connected")
    if (await cluster.call_api("GET", "/v1/depots/north/status"))["condition"] == "restored":
        errors.append("the depot is still held 70 s after the confirmation")
    if (state := next(line.split()[2] for line in status_text.splitlines() if line.startswith("charging "))) != "charging":
        errors.append(f"a vehicle that draws {charging.plugs[0].draw_amps} A has the state {state}")
    if leaving.billing_queue:
        errors.append(f"{leaving.billing_queue[0]['action']} has no result after 60 s")
    return not errors, "; ".join(errors) or "the depot is released, its status is right, and the stop has its result"


run_scenario(run_test, site_depot_ids=["north"], uses_csms=True)
