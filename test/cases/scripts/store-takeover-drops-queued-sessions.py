"""The sessions that an owner queues while the record store is stopped must be listed afterwards, also after a takeover.

All disks have 240 MiB free for 3.5 minutes, so only the record store stops. Three sessions end, and the owner then stalls for 2 s and keeps running. --control leaves the stall out.
"""

import asyncio
import shutil
import signal
import subprocess

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import NativeCharger


def get_data_directory(cluster, store):
    return cluster.directory / "cluster" / store.name / "data"


def set_free_space(cluster, free_mib):
    for store in cluster.get_nodes("store"):
        directory = get_data_directory(cluster, store)
        subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(directory).used + (free_mib << 20)}", directory], check=True)


async def move_stores_to_tmpfs(cluster):
    for store in cluster.get_nodes("store"):
        await cluster.stop_node(store, signal.SIGTERM)
    for store in cluster.get_nodes("store"):
        directory = get_data_directory(cluster, store)
        previous_directory = directory.rename(directory.with_name("previous-data"))
        directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4096m,mode=700", "tmpfs", directory], check=True)
        subprocess.run(["cp", "-a", f"{previous_directory}/.", directory], check=True)
        cluster.start_node(store)


async def wait_for_sessions_status(cluster, expected_status):
    async def has_status():
        return (await cluster.send_request("GET", "/v1/sessions"))[0] == expected_status

    await wait_until(has_status, 60, f"GET /v1/sessions returns {expected_status}", 0.5)


async def run_sessions(charger, count):
    for _ in range(count):
        charger.plug_vehicle()
        await wait_until(lambda: charger.plugs[0].draw_amps, 60, "the vehicle charges")
        await asyncio.sleep(3)
        charger.unplug_vehicle()
        await asyncio.sleep(1)


async def run_test(cluster):
    await wait_for_sessions_status(cluster, 200)
    await asyncio.sleep(3)
    await move_stores_to_tmpfs(cluster)
    await wait_for_sessions_status(cluster, 200)
    depot = {"circuits": [{"id": "main", "rating_amps": 100}], "chargers": [{"id": "c1", "circuit": "main", "max_amps": 32}]}
    await cluster.call_api("PUT", "/v1/depots/north", depot)
    cluster.issue_certificates(["c1"])
    charger = NativeCharger(cluster, "c1")
    await run_sessions(charger, 1)
    await asyncio.sleep(4)
    set_free_space(cluster, 240)
    await wait_for_sessions_status(cluster, 503)
    await run_sessions(charger, 3)
    if not IS_CONTROL:
        owner = cluster.find_node((await cluster.call_api("GET", "/v1/depots/north/status"))["owner"])
        owner.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(2)
        owner.process.send_signal(signal.SIGCONT)
    await asyncio.sleep(195)
    set_free_space(cluster, 4096)
    await wait_for_sessions_status(cluster, 200)
    await asyncio.sleep(10)
    expected = [entry["energy_wh"] for entry in cluster.record if entry["kind"] == "stay"]
    actual = [session["energy_wh"] for session in sorted(await cluster.list_sessions(), key=lambda session: session["start"])]
    return actual == expected, f"expected {len(expected)} sessions with {expected} Wh, actual {len(actual)} with {actual} Wh"


run_scenario(run_test)
