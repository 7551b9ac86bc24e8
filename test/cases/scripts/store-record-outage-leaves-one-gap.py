"""The record store is down for longer than its queue lasts. Routine writes go on, and only the oldest entries become one gap.

All stores have 400 MiB free, which stops the record store and leaves the control state its reserve.
"""

import time

from store_disks import AMPLE_FREE_MIB, export_audit, move_stores_to_tmpfs, set_free_space, wait_until_healthy, write_rule_changes
from store_support import make_depot, run_scenario, wait_until

STALL_TIMEOUT_SECONDS, MIN_KEPT_COUNT = 15, 30_000


def run_test(cluster):
    move_stores_to_tmpfs(cluster)
    cluster.call_api("PUT", "/v1/topology", {"depots": [make_depot("north")]})
    time.sleep(3)
    first_number = export_audit(cluster, 0)[0][-1]
    for free_mib in (200, 400):
        for store in cluster.stores:
            set_free_space(cluster, store, free_mib)
        time.sleep(2)
    cluster.call_api("PUT", "/v1/rules/first", {"tier": "operator", "scope": {"depot": "north"}, "priority": 1})
    time.sleep(STALL_TIMEOUT_SECONDS + 1)
    written_count = 1 + write_rule_changes(cluster, "north")
    time.sleep(2)
    during = export_audit(cluster, first_number)
    for store in cluster.stores:
        set_free_space(cluster, store, AMPLE_FREE_MIB)
    wait_until_healthy(cluster)
    wait_until(lambda: export_audit(cluster, first_number), 20, "the export answers")
    numbers, gaps = export_audit(cluster, first_number)
    ranges = {(gap["after_number"], gap["through_number"]) for gap in gaps}
    print(f"expected 503 during the outage, and then one gap before the newest {MIN_KEPT_COUNT} or more of {written_count} entries; "
          f"actual {'503' if during is None else '200'}, the gaps {ranges} and {len(numbers)} entries")
    is_complete = numbers == list(range(numbers[0], first_number + written_count + 1)) and ranges == {(first_number, numbers[0] - 1)}
    return during is not None or not is_complete or len(numbers) < MIN_KEPT_COUNT


run_scenario(run_test, api_count=1, controller_count=1)
