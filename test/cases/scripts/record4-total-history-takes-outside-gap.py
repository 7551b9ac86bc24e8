"""A total's history has a gap only while one of its depots is not observed (G31, G32).

The controller of a depot outside a total fails. That depot later joins the total's scope. With --control it does not join.
"""

import asyncio
import signal
import sys
import time
from urllib.parse import urlencode

from testbed import format_time, make_depot, run_scenario


async def check_history(cluster):
    await cluster.install_depots([make_depot(f"depot-{name}", 100, name, labels={"feeder": name}) for name in "abcd"])
    owners = {name: await cluster.get_owner(f"depot-{name}") for name in "abcd"}
    other = next(name for name in owners if owners[name] is not owners["a"])
    cluster.chargers["a"].set_demand(32)
    await cluster.call_api("PUT", "/v1/rules/total", {"tier": "utility", "scope": {"labels": {"feeder": "a"}}, "total_max_amps": 20})
    await asyncio.sleep(3)
    start_time = time.time()
    await asyncio.sleep(3.5 - start_time % 2)
    await cluster.stop_node(owners[other], signal.SIGKILL)
    await asyncio.sleep(3)
    path = "/v1/rules/total/history?" + urlencode({"from": format_time(start_time)})

    def list_gaps(history):
        return [(interval["depot"], interval["start"], interval["end"], interval["gap_cause"]) for interval in history["intervals"]
                if interval.get("gap_cause") == "no_owner"]

    if list_gaps(await cluster.call_api("GET", path)):
        raise RuntimeError("depot-a had a takeover")
    if "--control" not in sys.argv:
        await cluster.call_api("PUT", f"/v1/depots/depot-{other}", make_depot(f"depot-{other}", 100, other, labels={"feeder": "a"}))
    await asyncio.sleep(4)
    gaps = list_gaps(await cluster.call_api("GET", path))
    print("time that had read enforced and is now a gap:", gaps)
    return gaps


run_scenario(check_history)
