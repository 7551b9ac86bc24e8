"""A cap that has read enforced stays so through a takeover.

The charger is cut off and the owner killed as soon as the cap reads enforced. With --control that happens 3 s later.
"""

import asyncio

from grants_support import IS_CONTROL
from testbed import make_depot, run_scenario, wait_until


async def check_status(cluster):
    await cluster.install_depots([make_depot("north", 64, "a")])
    charger, owner = cluster.chargers["a"], await cluster.get_owner("north")
    charger.set_demand(32)
    await wait_until(lambda: charger.get_amps() == 32, 10, "the limit is 32 A")
    await asyncio.sleep(3)
    await cluster.call_api("PUT", "/v1/rules/cap?wait=enforced", {"tier": "safety", "scope": {"charger": "a"}, "max_amps": 10})
    if IS_CONTROL:
        await asyncio.sleep(3)
    charger.set_loss(1)
    owner.process.kill()
    await asyncio.sleep(5)
    status = (await cluster.get_rule_status("cap"))["status"]
    print(f"expected enforced 5 s after the takeover, got {status} at {charger.get_amps()} A")
    return status != "enforced"


run_scenario(check_status)
