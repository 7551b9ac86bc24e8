"""A total's history does not read enforced while one of its depots has no owner and exceeds it.

The stores run with --controller-timeout 3s. The owner of north is paused, and an acknowledged reading there raises
the sum of both depots to 150 A under a total of 100 A. --control does not pause it.
"""

import asyncio
import signal
import subprocess
import time
from datetime import datetime
from urllib.parse import quote

from recovery_support import IS_CONTROL
from testbed import Meter, format_time, make_depot, run_scenario, wait_until

TOTAL_AMPS, BASE_LOAD_AMPS, TOLERANCE_SECONDS = 100, 60, 0.1


async def check_history(cluster):
    for node in cluster.get_nodes("store"):
        await cluster.call_api("GET", "/v1/rules")
        await cluster.stop_node(node, signal.SIGTERM)
        node.process = subprocess.Popen([*node.process.args, "--controller-timeout", "3s"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        await asyncio.sleep(2)
    await cluster.install_depots([make_depot("north", 200, "ab", max_base_load_amps=10), make_depot("south", 200, "cd")])
    meter = cluster.meter = Meter(cluster, "north", "main", 10)
    await cluster.call_api("PUT", "/v1/rules/feeder?wait=enforced", {"tier": "utility", "scope": {"fleet": True}, "total_max_amps": TOTAL_AMPS})
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: sum(cluster.get_amps().values()) == 90, 20, "the vehicles share 90 A")

    async def have_different_owners():
        return await cluster.get_owner("north") is not await cluster.get_owner("south")

    await wait_until(have_different_owners, 40, "the depots have different owners")
    await asyncio.sleep(4)
    meter.amps = None
    if not IS_CONTROL:
        (await cluster.get_owner("north")).process.send_signal(signal.SIGSTOP)
    await cluster.call_api("PUT", "/v1/depots/north/circuits/main/base-load", {"amps": [BASE_LOAD_AMPS] * 3, "sequence": 1000})
    start_time = time.time()
    await wait_until(lambda: sum(cluster.get_amps().values()) + BASE_LOAD_AMPS <= TOTAL_AMPS, 30, "the total holds again")
    end_time = time.time() + 0.002
    await asyncio.sleep(6)

    enforced_seconds = 0
    for path in ("/v1/rules/feeder", "/v1/depots/south"):
        history = await cluster.call_api("GET", f"{path}/history?from={quote(format_time(start_time))}&until={quote(format_time(end_time))}")
        print(path, history["summary"]["text"])
    for interval in history["intervals"]:
        if interval["state"] == "enforced":
            enforced_seconds += (datetime.fromisoformat(interval["end"]) - datetime.fromisoformat(interval["start"])).total_seconds()
    print(f"expected exceeded or gap in south for the excess of {end_time - start_time:.2f} s; got enforced for {enforced_seconds:.2f} s")
    return enforced_seconds > TOLERANCE_SECONDS


run_scenario(check_history)
