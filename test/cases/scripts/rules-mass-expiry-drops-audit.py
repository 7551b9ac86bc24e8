"""Rules that end at one instant lose no audit entry in a healthy cluster.

Operator rules with one end_time are saved slowly. When they end, all but 10,000 are deleted, while four clients write.
With --control their end times are spread over a minute.
"""

import threading
import time
from datetime import datetime, timezone

from store_disks import export_audit, wait_until_healthy
from store_support import IS_CONTROL, make_depot, run_scenario

BATCH_COUNT, BATCH_SIZE, DEPOT_COUNT = 125, 2000, 50


def check_audit(cluster):
    wait_until_healthy(cluster)
    cluster.call_api("PUT", "/v1/topology", {"depots": [make_depot(f"d{index}") for index in range(DEPOT_COUNT)]})
    end_time = time.time() + 100
    for batch_index in range(BATCH_COUNT):
        end_text = datetime.fromtimestamp(end_time + IS_CONTROL * 0.5 * batch_index, timezone.utc).isoformat()
        rules = [{"id": f"rule-{batch_index}-{index}", "tier": "operator", "scope": {"depot": f"d{index % DEPOT_COUNT}"}, "priority": 1, "reason": "r" * 1000,
                  "end_time": end_text} for index in range(BATCH_SIZE)]
        cluster.call_api("POST", "/v1/rules:batch", {"put": rules})
        time.sleep(0.4)
    if gaps := cluster.call_api("GET", "/v1/audit?limit=1").get("gaps"):
        raise RuntimeError(f"the audit trail has gaps before the rules end: {gaps}")
    first_number = cluster.call_api("GET", "/v1/audit?limit=1")["entries"][0]["number"]
    time.sleep(max(0, end_time - time.time() - 1))

    def write_rules():
        while time.time() < end_time + (65 if IS_CONTROL else 10):
            cluster.send_request("PUT", "/v1/rules/other", {"tier": "operator", "scope": {"depot": "d0"}, "priority": int(time.time() * 100) % 100})
            time.sleep(0.01)

    writers = [threading.Thread(target=write_rules) for _ in range(4)]
    for writer in writers:
        writer.start()
    for writer in writers:
        writer.join()
    time.sleep(10)
    numbers, gaps = export_audit(cluster, first_number)
    missing_count = numbers[-1] - first_number - len(numbers)
    print(f"expected no missing audit entry; actual {missing_count} of {numbers[-1] - first_number}, gaps {gaps}")
    return bool(missing_count or gaps)


run_scenario(check_audit, api_count=1)
