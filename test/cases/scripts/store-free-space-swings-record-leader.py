"""Every store has about 1 GiB free under a flood of batches, so each is full in turn, and the record store keeps changing its leader.

The free space swings by 100 MiB, as it does with snapshots and compactions. --control leaves 4 GiB free.
"""

import random
import time

from store_disks import AMPLE_FREE_MIB, move_stores_to_tmpfs, set_free_space
from store_support import IS_CONTROL, make_depot, run_scenario

DURATION_SECONDS, MAX_CHANGE_COUNT = 30, 3


def run_test(cluster):
    move_stores_to_tmpfs(cluster)
    cluster.call_api("PUT", "/v1/topology", {"depots": [make_depot("north")]})
    count_changes = lambda: (cluster.directory / f"{cluster.stores[0].name}.log").read_text().count("the record store has a leader")
    first_count, deadline = count_changes(), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        for store in cluster.stores:
            set_free_space(cluster, store, AMPLE_FREE_MIB if IS_CONTROL else random.choice((980, 1080)))
        rules = [{"id": f"rule-{index}", "tier": "operator", "scope": {"depot": "north"}, "priority": random.randrange(100)} for index in range(1000)]
        cluster.send_request("POST", "/v1/rules:batch", {"put": rules})
        time.sleep(1)
    change_count = count_changes() - first_count
    print(f"expected at most {MAX_CHANGE_COUNT} changes of the record store's leader in {DURATION_SECONDS} s; actual {change_count}")
    return change_count > MAX_CHANGE_COUNT


run_scenario(run_test, api_count=1, controller_count=1)
