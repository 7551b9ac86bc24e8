"""A limit rises at most once in min_increase_interval_seconds, also if an outage delays the first increase (B17).

A cap rises while the charger's link is down for 7 s, and again after it. With --control the link stays up.
"""

import asyncio
import time

from grants_support import IS_CONTROL
from testbed import make_depot, run_scenario, wait_until

INTERVAL_SECONDS = 15


async def check_interval(cluster):
    async def put_cap(max_amps):
        await cluster.call_api("PUT", "/v1/rules/cap", {"tier": "utility", "scope": {"depot": "yard"}, "max_amps": max_amps})

    await cluster.install_depots([make_depot("yard", 100, "a", min_increase_interval_seconds=INTERVAL_SECONDS)])
    charger = cluster.chargers["a"]
    await put_cap(10)
    await asyncio.sleep(1)
    charger.set_demand(32)
    await wait_until(lambda: charger.get_amps() == 10, 30, "the limit is 10 A")
    await asyncio.sleep(INTERVAL_SECONDS + 1)

    charger.set_loss(0 if IS_CONTROL else 1)
    asyncio.get_running_loop().call_later(7, charger.set_loss, 0)
    await put_cap(20)
    await wait_until(lambda: charger.get_amps() == 20, 40, "the limit is 20 A")
    increase_time = time.time()
    await put_cap(30)
    await wait_until(lambda: charger.get_amps() == 30, 40, "the limit is 30 A")
    seconds = time.time() - increase_time
    print(f"expected at least {INTERVAL_SECONDS} s between increases; got {seconds:.1f} s")
    return seconds < INTERVAL_SECONDS - 1


run_scenario(check_interval)
