"""The history reads enforced only for times at which the cap held (G32).

Each fsync of the stores takes 0.7 s while a cap is saved, and the history is polled. With --control it takes 1 ms.
With --kill the owner is killed as soon as the chargers have been cut, and only the final history is judged.
"""

import asyncio
import signal
import subprocess
import sys
import time
from datetime import datetime

from testbed import make_depot, run_scenario, wait_until

CAP_AMPS = 20


async def check_history(cluster):
    await cluster.install_depots([make_depot("depot", 100, "ab")])
    for charger in cluster.chargers.values():
        charger.set_demand(32)
    await wait_until(lambda: sum(cluster.get_amps().values()) == 64, 10, "both vehicles charge at 32 A")
    owner = await cluster.get_owner("depot")
    injection = f"inject=fsync,fdatasync:delay_enter={1000 if '--control' in sys.argv else 700_000}"
    tracers = [subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(node.process.pid), "-e", "trace=fsync,fdatasync", "-e", injection])
               for node in cluster.get_nodes("store")]

    async def measure_false_seconds():
        """Return for how long the history reads enforced although the chargers were above the cap."""
        intervals = (await cluster.send_request("GET", "/v1/rules/cap/history"))[1].get("intervals", [])
        return sum(cluster.measure_seconds(lambda amps: sum(amps.values()) > CAP_AMPS,
                                           *(datetime.fromisoformat(interval[key]).timestamp() for key in ("start", "end")))
                   for interval in intervals if interval["state"] == "enforced")

    try:
        # Owners report at even seconds, so one report is sent between the rule's date and its commit.
        await asyncio.sleep(5.6 - time.time() % 2)
        await cluster.call_api("PUT", "/v1/rules/cap", {"tier": "utility", "scope": {"depot": "depot"}, "max_amps": CAP_AMPS})
        if "--kill" in sys.argv:
            await wait_until(lambda: sum(cluster.get_amps().values()) <= CAP_AMPS, 5, "the chargers are cut")
            await cluster.stop_node(owner, signal.SIGKILL)
        false_seconds, deadline = [], time.time() + 5
        while time.time() < deadline:
            false_seconds.append(await measure_false_seconds())
            await asyncio.sleep(0.1)
    finally:
        for tracer in tracers:
            tracer.kill()
    await asyncio.sleep(4)
    final_seconds = await measure_false_seconds()
    print(f"enforced although exceeded: up to {max(false_seconds):.2f} s in {sum(seconds > 0.05 for seconds in false_seconds)} "
          f"of {len(false_seconds)} answers, and {final_seconds:.2f} s in the final history")
    return (final_seconds if "--kill" in sys.argv else max(false_seconds)) > 0.05


run_scenario(check_history)
