"""An api node that the store refuses does not start, or is not ready.

The api node is restarted with the credentials of a gateway. With --control it keeps its own.
"""

import time

import edges_support as support
from ocpp_support import IS_CONTROL, run_check, start_cluster


def check_readiness():
    with start_cluster() as cluster:
        api = cluster.get_nodes("api")[0]
        owner = api if IS_CONTROL else cluster.gateways[0]
        cluster.kill_node(api)
        cluster.restart_node(api, "--credentials", support.get_flag(owner, "--credentials"), "--name", owner["name"])
        time.sleep(10)
        if cluster.children[-1].poll() is not None:
            return True, "expected an exit or an unready node, got an exit"
        readiness_status, (status, _) = support.fetch_monitor_path(api, "/readyz")[0], cluster.send_request("GET", "/v1/rules")
        return readiness_status != 200 or status == 200, f"expected /readyz to pass only if the node serves requests, got /readyz {readiness_status} and /v1/rules {status}"


run_check(check_readiness)
