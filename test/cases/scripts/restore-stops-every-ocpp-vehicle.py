"""A restore from a backup must not stop OCPP vehicles that have room.

Four trusted 32 A stations on 400 A end their transaction at 0 A, have a CSMS and no resume_id_tag. Each has reconnected once since its setup.
With --control, they still have the connection of their setup.
"""

import asyncio
import json
import os
import shutil
import subprocess

from record_cluster import IS_CONTROL, PORT, run_scenario, wait_until
from record_devices import Csms, OcppStation

CHARGER_IDS = [f"bus-{index}" for index in range(4)]


async def run_command(cluster, *arguments):
    environment = {**os.environ, "AMPGRANT_API_URL": f"http://{cluster.get_nodes('api')[0].host}:{PORT}", "AMPGRANT_TOKEN_FILE": str(cluster.directory / "cluster/tokens/admin.token")}
    return (await asyncio.to_thread(subprocess.run, [cluster.binary, *arguments], capture_output=True, text=True, env=environment, check=True)).stdout


async def restore_backup(cluster):
    stores, backup_path = cluster.get_nodes("store"), cluster.directory / "backup"
    await run_command(cluster, "cluster", "backup", backup_path)
    for store in stores:
        await cluster.stop_node(store)
        shutil.rmtree(cluster.directory / "cluster" / store.name / "data")
        shutil.rmtree(cluster.runtime_directory / store.name)
    members = [f"--member={store.name}={store.host}:{PORT}={cluster.directory / 'cluster' / store.name / 'data'}" for store in stores]
    output = await run_command(cluster, "cluster", "restore", backup_path, "--confirm-stopped", "--json", *members)
    cluster.tokens["recovery"] = json.JSONDecoder().raw_decode(output)[0]["token"]
    for store in stores:
        cluster.start_node(store)
    await cluster.call_api("POST", "/v1/tokens:enable", {"all": True}, "recovery")
    await asyncio.sleep(10)
    await cluster.call_api("POST", "/v1/cluster/confirm", None, "recovery")
    await cluster.call_api("POST", "/v1/cluster/attest", {"all": True}, "recovery")


async def run_restore(cluster):
    await Csms(cluster).start_server()
    chargers = [{"id": charger_id, "circuit": "main", "max_amps": 32, "protocol": "ocpp", "ocpp": {"trust": "leased"}} for charger_id in CHARGER_IDS]
    await cluster.call_api("PUT", "/v1/topology", {"depots": [{"id": "north", "circuits": [{"id": "main", "rating_amps": 400}], "chargers": chargers}]})
    passwords = await cluster.create_passwords(CHARGER_IDS)
    stations = [OcppStation(cluster, charger_id, passwords[charger_id], ends_transaction_at_zero=True, profile_delay_seconds=0.3, is_version_16=index % 2 == 0)
                for index, charger_id in enumerate(CHARGER_IDS)]

    async def are_stations_trusted():
        status = await cluster.call_api("GET", "/v1/depots/north/status")
        return status.get("connected_count") == len(stations) and not status["uncontrolled_count"]

    await wait_until(are_stations_trusted, 60, "each station has finished its setup", 0.3)
    await asyncio.sleep(2)
    for station in () if IS_CONTROL else stations:
        station.close_connection()
    await asyncio.sleep(5)
    for station in stations:
        station.plug_vehicle(vehicle=station.id)
    await wait_until(lambda: all(station.plugs[0].draw_amps == 32 for station in stations), 60, "each vehicle draws 32 A")
    await asyncio.sleep(5)
    await restore_backup(cluster)
    await asyncio.sleep(20)
    for station in stations:
        print(station.plugs[0].stay.get("stops"), (await cluster.call_api("GET", f"/v1/chargers/{station.id}/explanation"))["explanation"])
    stopped_count = sum(not station.plugs[0].draw_amps for station in stations)
    return stopped_count == 0, f"expected no stopped vehicle 20 s after the confirmation, got {stopped_count} of {len(stations)}"


run_scenario(run_restore, uses_csms=True)
