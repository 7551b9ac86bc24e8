"""A cloned device must not make the gateways replace its standby session in a loop. Limit: 10 closes/s for each clone.

Usage: standby-cloned-device [CLONE_COUNT]
"""

import sys

from stress_probe import *

(clone_count,) = parse_arguments(1)
with start_cluster(make_fleet(1, 500)) as cluster:
    cluster.plug_vehicles()
    charger_ids, simulator = (f"d0-{index}" for index in range(499, 0, -1)), cluster.get_node("sim-1")
    probe_cuts(cluster, charger_ids, "undisturbed", 2)
    clone_directory, topology_path = cluster.data_directory / "clone", cluster.data_directory / "clone.json"
    shutil.copytree(simulator["data_dir"], clone_directory)
    topology_path.write_text(json.dumps({"depots": make_fleet(1, clone_count)}))
    cluster.restart_node(dict(simulator), ["--data-dir", str(clone_directory), "--topology", str(topology_path),
                                          "--listen", f"127.0.0.1:{BASE_PORT and BASE_PORT + 901}", "--metrics-listen", f"127.0.0.1:{BASE_PORT and BASE_PORT + 902}"])
    probe_cuts(cluster, charger_ids, "cloned", 10)
    for gateway in cluster.get_nodes("gateway"):
        lines = send_http_request(gateway["metrics_url"], "GET", "/metrics")[1].splitlines()
        log_message([line for line in lines if line.startswith("ampgrant_gateway_closed_connections_total") and not line.endswith(" 0")])
    close_rate = cluster.sum_metric("gateway", "ampgrant_gateway_closed_connections_total") / 10
    log_message(f"closed sessions per second {close_rate} (limit {10 * clone_count})")
    sys.exit(close_rate > 10 * clone_count)
