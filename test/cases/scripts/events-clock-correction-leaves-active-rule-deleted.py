"""After the store's clock was ahead and has been corrected, the event stream must not leave an active safety cap deleted.

The store restarts in a time namespace whose boot clock is a day ahead, so its clock is ahead until the automatic correction.
With --control, the namespace has no offset.
"""

import asyncio
import time

from record_cluster import IS_CONTROL, format_time, run_scenario, start_task, wait_until

OFFSET_SECONDS = 0 if IS_CONTROL else 86400


async def run_test(cluster):
    events = []
    await cluster.call_api("PUT", "/v1/topology", {"depots": [{
        "id": "north", "circuits": [{"id": "main", "rating_amps": 100}], "chargers": [{"id": "a", "circuit": "main", "max_amps": 32}]}]})
    start_task(cluster.follow_events(lambda _, kind, data: events.append((kind, data.get("detail"))), "?type=rule.saved,rule.deleted"))
    await wait_until(lambda: events, 30, "the first cursor")
    await cluster.call_api("PUT", "/v1/rules/cap", {"tier": "safety", "scope": {"depot": "north"}, "max_amps": 40, "end_time": format_time(time.time() + 3600)})
    wrapper = cluster.directory / "time-namespace"
    wrapper.write_text(f'#!/bin/sh\nexec unshare --time --boottime={OFFSET_SECONDS} "{cluster.binary}" "$@"\n')
    wrapper.chmod(0o755)
    # The correction needs the clocks of the controllers, so it waits for their start.
    for node in cluster.get_nodes("controller") + cluster.get_nodes("store"):
        await cluster.stop_node(node)
    binary, cluster.binary = cluster.binary, wrapper
    cluster.start_node(cluster.find_node("store-1"))
    cluster.binary = binary
    await wait_until(cluster.has_quorum, 30, "the store has a leader", 0.2)
    await asyncio.sleep(3)
    for node in cluster.get_nodes("controller"):
        cluster.start_node(node)
    await asyncio.sleep(15)
    clock = await cluster.call_api("GET", "/v1/cluster/clock")
    status = (await cluster.call_api("GET", "/v1/rules/cap/status"))["status"]
    if clock["correction_count"] != int(not IS_CONTROL) or status not in ("enforced", "blocked"):
        raise RuntimeError(f"expected a corrected clock and an active rule, actual {clock} and the status {status}")
    changes = [event for event in events if event[0] != "cursor"]
    return changes[-1][0] != "rule.deleted", f"the rule reads {status} and ends in an hour; its events are {changes}"


run_scenario(run_test, store_count=1)
