"""Caps that end at one instant and are then evicted must keep their history. No batch is large, and no node fails.

A utility saves one cap for each of 60,000 chargers, all with the same end_time. With --control, the ends are spread over 30 s.
"""

import json
import time
from datetime import datetime, timezone

from store_support import IS_CONTROL, make_depot, run_scenario

DEPOT_COUNT, CHARGERS_PER_DEPOT, BATCH_SIZE, DURATION_SECONDS, SPREAD_SECONDS = 400, 150, 5_000, 45, 30 * IS_CONTROL
RULE_COUNT, REASON = DEPOT_COUNT * CHARGERS_PER_DEPOT, "Curtailment event 2027-0142 of the grid operator, evening peak. " * 6


def build_rule(index, end_time):
    return {"id": f"cap-{index:05}", "tier": "utility", "charger_max_amps": 16, "reason": REASON,
            "end_time": datetime.fromtimestamp(end_time + SPREAD_SECONDS * index // RULE_COUNT, timezone.utc).isoformat(),
            "scope": {"charger": f"depot-{index // CHARGERS_PER_DEPOT}-{index % CHARGERS_PER_DEPOT}"}}


def run_test(cluster):
    cluster.call_api("PUT", "/v1/topology", {"depots": [make_depot(f"depot-{index}", CHARGERS_PER_DEPOT) for index in range(DEPOT_COUNT)]})
    cluster.call_api("GET", "/v1/sessions")
    end_time = int(time.time()) + DURATION_SECONDS
    rules = [build_rule(index, end_time) for index in range(RULE_COUNT)]
    for start in range(0, RULE_COUNT, BATCH_SIZE):
        cluster.call_api("POST", "/v1/rules:batch", {"put": rules[start:start + BATCH_SIZE]}, timeout_seconds=60)
        time.sleep(1)
    time.sleep(end_time + SPREAD_SECONDS + 20 - time.time())
    histories = [cluster.call_api("GET", f"/v1/rules/{rule['id']}/history") for rule in rules[::RULE_COUNT // 50]]
    missing = [history for history in histories if history["summary"]["rule_count"] == 0]
    if missing:
        print("history of an evicted cap:", json.dumps(missing[0]["summary"]["text"]))
    print(f"expected a history for {len(histories)} sampled caps, actual {len(histories) - len(missing)}")
    return bool(missing)


run_scenario(run_test, api_count=1, controller_count=1)
