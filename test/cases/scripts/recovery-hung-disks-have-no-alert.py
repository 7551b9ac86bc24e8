"""An alert must be active while hung disks keep every write from committing.

The fsync calls of both followers hang. With --control, each takes 300 ms instead.
The script looks after 135 s, when the range of AmpgrantStoreDiskSlow has no sample from before the fault. A pending alert counts.
"""

import time

from store_support import IS_CONTROL, make_depot, run_scenario
from tools_support import stall_fsync, start_prometheus

FAULT_SECONDS = 135


def check_alerts(cluster):
    cluster.call_api("PUT", "/v1/topology", {"depots": [make_depot("north")]})
    cluster.wait_until_ready(cluster.nodes)
    prometheus = start_prometheus(cluster)
    leader = cluster.get_store_leader()
    tracers = [stall_fsync(node, "300ms" if IS_CONTROL else "900s") for node in cluster.stores if node is not leader]
    try:
        deadline, statuses = time.time() + FAULT_SECONDS, []
        while time.time() < deadline:
            time.sleep(2)
            statuses.append(cluster.send_request("PUT", "/v1/rules/cap", {"tier": "safety", "scope": {"depot": "north"}, "max_amps": 20})[0])
        alerts = prometheus.list_alerts("pending", "firing")
    finally:
        for tracer in tracers:
            tracer.kill()
    print(f"expected a pending or firing alert after {FAULT_SECONDS} s; got {alerts}, while {statuses.count(200)} of {len(statuses)} safety writes succeeded")
    return not alerts


run_scenario(check_alerts, api_count=1, controller_count=1, gateway_count=1)
