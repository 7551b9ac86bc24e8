"""The late copy of a refused PUT without a call time does not create a rule that was created and deleted since.

With --control the rule is not created, and the repeat must succeed.
"""

import asyncio
import json
import urllib.error
import urllib.request

from recovery_support import IS_CONTROL
from testbed import OPENER, PORT, make_depot, run_scenario


def put_keyed_rule(cluster, rule):
    headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json", "Idempotency-Key": "key"}
    request = urllib.request.Request(f"http://{cluster.get_nodes('api')[0].host}:{PORT}/v1/rules/cap", json.dumps(rule).encode(), headers, method="PUT")
    try:
        return OPENER.open(request, timeout=10).status
    except urllib.error.HTTPError as error:
        return error.code


async def check_late_copy(cluster):
    north, rule = make_depot("north", 64, "a"), {"tier": "utility", "scope": {"depot": "west"}, "max_amps": 0}
    await cluster.install_depots([north])
    assert 400 <= await asyncio.to_thread(put_keyed_rule, cluster, rule) < 429
    await cluster.call_api("PUT", "/v1/topology", {"depots": [north, make_depot("west", 64, "b")]})
    if not IS_CONTROL:
        await cluster.call_api("PUT", "/v1/rules/cap", rule)
        await cluster.call_api("DELETE", "/v1/rules/cap")
    status = await asyncio.to_thread(put_keyed_rule, cluster, rule)
    print(f"status of the copy: {status} (expected {'2xx' if IS_CONTROL else 409})")
    return status >= 300 if IS_CONTROL else status != 409


run_scenario(check_late_copy)
