"""The history reads enforced only for times at which the cap held (G32).

Each fsync of the stores takes 0.7 s while a cap is lowered, and the owner is killed just before that commit.
The cap has changed 20 times before and changes once afterwards, so that version is merged. With --control it has changed twice before.
With --until it has changed twice before, and the query ends 0.3 s after the version's start.
"""

import asyncio
import signal
import subprocess
import sys
import time
from datetime import datetime
from urllib.parse import quote

from testbed import format_time, make_depot, run_scenario, wait_until

CAP_AMPS = 20


async def check_history(cluster):
    async def save_cap(amps):
        await cluster.call_api("PUT", "/v1/rules/cap", {"tier": "utility", "scope": {"depot": "depot"}, "max_amps": amps})

    await cluster.install_depots([make_depot("depot", 100, "ab")])
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: sum(cluster.get_amps().values()) == 64, 10, "both vehicles charge at 32 A")
    owner = await cluster.get_owner("depot")
    for index in range(2 if sys.argv[1:] else 20):
        await save_cap(70 + index)
    tracers = [subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(node.process.pid), "-e", "trace=fsync,fdatasync",
                                 "-e", "inject=fsync,fdatasync:delay_enter=700000"]) for node in cluster.get_nodes("store")]
    try:
        # Owners report at even seconds, so one report is sent between the rule's date and its commit.
        await asyncio.sleep(5.6 - time.time() % 2)
        start_time = time.time()
        save_task = asyncio.create_task(save_cap(CAP_AMPS))
        await asyncio.sleep(0.6)
        await cluster.stop_node(owner, signal.SIGKILL)
        await save_task
        await asyncio.sleep(5)
    finally:
        for tracer in tracers:
            tracer.kill()
    await asyncio.sleep(2)
    await save_cap(CAP_AMPS - 1)
    await asyncio.sleep(3)
    query = f"?until={quote(format_time(start_time + 0.3))}" if "--until" in sys.argv else ""
    false_seconds = 0
    for interval in (await cluster.call_api("GET", f"/v1/rules/cap/history{query}"))["intervals"]:
        start, end = (datetime.fromisoformat(interval[key]).timestamp() for key in ("start", "end"))
        if end > start_time:
            print(f"{start - start_time:.2f} s to {end - start_time:.2f} s:", interval["state"], interval.get("gap_cause", ""), "merged" * ("merged" in interval))
        if interval["state"] == "enforced" and end > start_time + 0.05:
            false_seconds += cluster.measure_seconds(lambda amps: sum(amps.values()) > CAP_AMPS, max(start, start_time + 0.05), end)
    print(f"enforced although exceeded: {false_seconds:.2f} s")
    return false_seconds > 0.05


run_scenario(check_history)
