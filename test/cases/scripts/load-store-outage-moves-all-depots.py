"""The stores are cut off from all other nodes under load, and the links heal.

No controller has failed, so none may time out, and at most 10% of the chargers may change their owner for a safety cut.
From 5 s after the links heal, each operator's change must be saved and reach its charger within 1 s.

Arguments: OUTAGE_SECONDS (40), SCALE (0.2).
"""

import sys
import time

from limits_network import log_message, make_benchmark_depots, make_depot, run_case
from overload_support import ChangeProbe, count_moved_chargers, end_partition, get_recovery_seconds, plug_vehicles, start_partition, start_peak_load

OUTAGE_SECONDS, SCALE = (*map(float, sys.argv[1:]), *(40, 0.2)[len(sys.argv) - 1:])
PROBED_DEPOTS = [make_depot(f"probe{index}", 10) for index in range(8)]


def check_recovery(cluster):
    cluster.start_all(plugs_vehicles=False)
    start_peak_load(cluster, SCALE, int(5000 * SCALE), OUTAGE_SECONDS + 60)
    charger_ids = plug_vehicles(cluster, PROBED_DEPOTS)
    time.sleep(5)
    owners, timeout_count = cluster.get_owners(), cluster.count_log_lines("store", "controller timed out")
    start_partition(cluster.get_nodes("store"), cluster.get_nodes("controller", "gateway", "api"))
    time.sleep(OUTAGE_SECONDS)
    end_partition()
    log_message("the links have healed")
    probe = ChangeProbe(cluster, charger_ids, "operator", 0.25)
    time.sleep(2)
    moved_count = count_moved_chargers(cluster, owners)
    time.sleep(13)
    recovery_seconds = get_recovery_seconds(probe.stop())
    timeout_count = cluster.count_log_lines("store", "controller timed out") - timeout_count
    moved_percent = round(100 * max(moved_count, count_moved_chargers(cluster, owners)) / sum(len(depot["chargers"]) for depot in cluster.depots))
    return timeout_count == 0 and moved_percent <= 10 and recovery_seconds <= 5, \
        f"expected 0 timeouts, at most 10% moved and recovery within 5 s, actual {timeout_count}, {moved_percent}% and {recovery_seconds} s"


run_case(check_recovery, make_benchmark_depots(SCALE) + PROBED_DEPOTS, zones={"controller": (1, 2, 3, 3), "api": (1,)}, is_relayed=False)
