"""A store that no other node reaches must raise AmpgrantStoreMemberMissing.

A firewall drops the packets to one follower's --listen port. With --control, that follower's own packets to the other stores are dropped too.
A pending alert counts, so the script need not wait for the rule's 2 minutes.
"""

from store_support import IS_CONTROL, make_depot, run_scenario, wait_until
from tools_support import block_service_port, start_prometheus

ALERT_TIMEOUT_SECONDS = 45


def check_alerts(cluster):
    cluster.call_api("PUT", "/v1/topology", {"depots": [make_depot("north")]})
    cluster.wait_until_ready(cluster.nodes)
    prometheus = start_prometheus(cluster)
    wait_until(lambda: not prometheus.list_alerts("pending", "firing"), 30, "no alert is active")
    leader = cluster.get_store_leader()
    blocked_store, other_follower = (node for node in cluster.stores if node is not leader)
    block_service_port(blocked_store)
    if IS_CONTROL:
        cluster.set_partition("add", [blocked_store], cluster.stores)
    wait_until(lambda: cluster.get_readiness(blocked_store)[0] == 503, 20, "the blocked store is not ready")

    def list_store_alerts():
        return [name for name in prometheus.list_alerts("pending", "firing") if name.startswith(("AmpgrantStore", "AmpgrantNode"))]

    wait_until(list_store_alerts, ALERT_TIMEOUT_SECONDS)
    alerts = list_store_alerts()
    healthy_count = prometheus.run_query("ampgrant_store_healthy_members and ampgrant_store_is_leader == 1")[0]["value"][1]
    print(f"/readyz of {blocked_store.name}: {cluster.get_readiness(blocked_store)}")
    cluster.stop_node(other_follower)
    status, _ = cluster.send_request("PUT", "/v1/rules/cap", {"tier": "safety", "scope": {"depot": "north"}, "max_amps": 20})
    print(f"expected a pending or firing alert for the unreachable store; got {alerts} and {healthy_count} of 3 healthy members. "
          f"After one other store was stopped, a safety write got {status}")
    return not alerts


run_scenario(check_alerts, api_count=1, controller_count=1, gateway_count=1)
