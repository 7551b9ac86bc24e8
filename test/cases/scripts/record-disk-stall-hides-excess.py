"""A scheduled cap starts while the stores' disks stall, and the history reads enforced although it is exceeded.

The only charger is unreachable, so it draws 32 A until its lease ends. strace delays the stores' fsync calls
from 1 s before the start until 11 s after it. With --control the disks do not stall.
"""

import asyncio
import subprocess
import sys
import time
from datetime import datetime

from testbed import format_time, make_depot, run_scenario, wait_until

STALL_SECONDS = 12


def stall_disk(node):
    return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "strace", "-f", "-qq", "-o", "/dev/null", "-p", str(node.process.pid),
                             "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={STALL_SECONDS * 10**6}"])


async def run_test(cluster):
    await cluster.install_depots([make_depot("north", 64, ["north-1"])])
    charger = cluster.chargers["north-1"]
    charger.set_demand(32)
    await wait_until(lambda: charger.get_amps() == 32, 10, "the vehicle charges at 32 A")
    await asyncio.sleep(0.5)
    charger.set_loss(1)
    start_time = time.time() + 4
    rule = {"tier": "utility", "scope": {"depot": "north"}, "max_amps": 10, "start_time": format_time(start_time)}
    await cluster.call_api("PUT", "/v1/rules/curtailment", rule)
    await asyncio.sleep(start_time - 1 - time.time())
    tracers = [] if "--control" in sys.argv else [stall_disk(node) for node in cluster.get_nodes("store")]
    await asyncio.sleep(10)
    charger.set_loss(0)
    charger.send_status()
    await asyncio.sleep(STALL_SECONDS - 10)
    for tracer in tracers:
        if tracer.poll() is not None:
            raise RuntimeError(f"strace exited with {tracer.returncode}")
        tracer.kill()
        tracer.wait()
    await wait_until(lambda: charger.get_amps() <= 10, 20, "the charger is within the cap")
    await asyncio.sleep(6)

    cluster.print_timeline(start_time)
    history = await cluster.call_api("GET", "/v1/rules/curtailment/history")
    hidden_seconds = 0
    for interval in history["intervals"]:
        start, end = (datetime.fromisoformat(interval[key]).timestamp() for key in ("start", "end"))
        print(f"history: {start - start_time:+.2f} s to {end - start_time:+.2f} s {interval['state']} {interval.get('gap_cause', '')}")
        if interval["state"] == "enforced":
            hidden_seconds += cluster.measure_seconds(lambda amps: amps["north-1"] > 10, start, end)
    print(*history["summary"]["text"])
    print(f"expected: 0 s above the cap of 10 A in enforced intervals; got: {hidden_seconds:.1f} s")
    return hidden_seconds > 0.5


run_scenario(run_test)
