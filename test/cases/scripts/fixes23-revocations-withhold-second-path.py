"""While device keys are revoked one after another, a rolling restart leaves chargers with no second path, so a frozen gateway delays a safety cut.

With --control nothing is revoked.
"""

import asyncio
import os
import signal
import time

from recovery_support import IS_CONTROL, run_cli
from testbed import make_depot, run_scenario, wait_until

CHARGER_IDS, CAP_AMPS = [f"c{index}" for index in range(30)], 300


async def revoke_keys(cluster):
    while not IS_CONTROL:
        await run_cli(cluster, "key", "revoke", os.urandom(32).hex())


async def check_cut(cluster):
    await cluster.install_depots([make_depot("north", 1000, CHARGER_IDS)])
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    task, gateways = asyncio.create_task(revoke_keys(cluster)), cluster.get_nodes("gateway")
    for gateway in gateways:
        await cluster.stop_node(gateway, signal.SIGTERM)
        cluster.start_node(gateway)
        await asyncio.sleep(6)
    await wait_until(lambda: all(charger.connection and charger.get_amps() == 32 for charger in cluster.chargers.values()), 20, "every charger has 32 A")
    await asyncio.sleep(5)
    hosts = [charger.connection.host for charger in cluster.chargers.values()]
    session_count = sum(bool(charger.session and charger.session.cipher) for charger in cluster.chargers.values())
    max(gateways, key=lambda gateway: hosts.count(gateway.host)).process.send_signal(signal.SIGSTOP)
    start_time = time.time()
    await cluster.call_api("PUT", "/v1/rules/cap", {"tier": "safety", "scope": {"depot": "north"}, "max_amps": CAP_AMPS})
    await wait_until(lambda: max(cluster.get_amps().values()) < 32, 40, "every charger is cut")
    seconds = time.time() - start_time
    if task.done():
        task.result()
    print(f"{session_count} of {len(CHARGER_IDS)} chargers had a second path; the cut took {seconds:.1f} s (limit 1 s)")
    return seconds > 1


run_scenario(check_cut)
