"""All four controllers are killed under load. Three start again, 0.5 s apart, and the fourth never does.

Only the fourth may time out. From the first one's return, each safety cut in the fourth's depots must take at most 1 s.
From 5 s after that return, each operator's change must reach its charger within 1 s.

Arguments: SCALE (0.2).
"""

import sys
import threading
import time

from limits_network import make_benchmark_depots, make_depot, require_until, run_case
from overload_support import ChangeProbe, count_moved_chargers, get_recovery_seconds, plug_vehicles, start_peak_load

SCALE = float(sys.argv[1]) if len(sys.argv) > 1 else 0.2
PROBED_DEPOTS = [make_depot(f"probe{index}", 20) for index in range(32)]


def check_restart(cluster):
    cluster.start_all(plugs_vehicles=False)
    start_peak_load(cluster, SCALE, int(5000 * SCALE), 60)
    charger_ids = plug_vehicles(cluster, PROBED_DEPOTS)
    time.sleep(5)
    owners, timeout_count = cluster.get_owners(), cluster.count_log_lines("store", "controller timed out")
    controllers = cluster.get_nodes("controller")
    lost = max(controllers, key=lambda node: sum(owners[depot["id"]] == node.name for depot in PROBED_DEPOTS))
    cut_ids = [key for key in charger_ids if owners[key.split("-")[0]] == lost.name][:16]
    for node in controllers:
        node.process.kill()
    time.sleep(2)
    returning = [node for node in controllers if node != lost]
    for index, node in enumerate(returning):
        threading.Timer(index / 2, cluster.start_nodes, [[node]]).start()
    require_until(lambda: returning[0].get_metric("ampgrant_controller_epochs_total") > 0, 10, "the first controller owns depots")
    cuts = ChangeProbe(cluster, cut_ids, "safety", 0.25)
    changes = ChangeProbe(cluster, [key for key in charger_ids if key not in cut_ids], "operator", 0.25)
    time.sleep(12)
    cut_seconds, recovery_seconds = max(seconds if status == 200 else float("inf") for _, status, seconds in cuts.stop()), get_recovery_seconds(changes.stop())
    timeout_count = cluster.count_log_lines("store", "controller timed out") - timeout_count
    count_moved_chargers(cluster, owners)
    return timeout_count == 1 and cut_seconds <= 1 and recovery_seconds <= 5, \
        f"expected 1 timeout, cuts within 1 s and recovery within 5 s, actual {timeout_count}, {cut_seconds} s and {recovery_seconds} s"


run_case(check_restart, make_benchmark_depots(SCALE) + PROBED_DEPOTS, zones={"controller": (1, 2, 3, 3), "api": (1,)}, is_relayed=False)
