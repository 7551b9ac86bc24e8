"""A controller that no gateway or api node reaches must raise an alert.

A firewall drops the packets to its --listen port. With --control, it is cut off from the stores too.
A pending alert counts, so the script need not wait for a rule's `for`.
"""

from store_support import IS_CONTROL, make_depot, run_scenario, wait_until
from tools_support import block_service_port, start_prometheus

ALERT_TIMEOUT_SECONDS = 45


def check_alerts(cluster):
    cluster.call_api("PUT", "/v1/topology", {"depots": [make_depot(f"depot-{index}") for index in range(4)]})
    cluster.wait_until_ready(cluster.nodes)
    prometheus = start_prometheus(cluster)
    wait_until(lambda: not prometheus.list_alerts("pending", "firing"), 30, "no alert is active")
    controller = cluster.controllers[0]
    block_service_port(controller)
    if IS_CONTROL:
        cluster.set_partition("add", [controller], cluster.stores)
    wait_until(lambda: any(controller.name in problem for problem in cluster.call_api("GET", "/v1/cluster")["problems"]), 20, "cluster status names the controller")

    def list_controller_alerts():
        return [name for name in prometheus.list_alerts("pending", "firing") if name.startswith(("AmpgrantController", "AmpgrantNode"))]

    wait_until(list_controller_alerts, ALERT_TIMEOUT_SECONDS)
    alerts, status = list_controller_alerts(), cluster.call_api("GET", "/v1/cluster")
    print("depot counts:", {entry["name"]: entry["depot_count"] for entry in status["controllers"]})
    print(f"expected a pending or firing alert for the unreachable controller; got {alerts}, while cluster status has {status['problems']}")
    return not alerts


run_scenario(check_alerts, api_count=1, controller_count=2, gateway_count=1)
