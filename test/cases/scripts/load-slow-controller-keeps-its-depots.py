"""One of three controllers shares its CPU with a busy loop, while the other two have CPU to spare. It needs four CPUs.

It must have lost half of its chargers within 3.5 s, regain none in the next 20 s, and delay no safety cut past 1 s.
"""

import os
import time

from limits_network import log_message, make_benchmark_depots, make_depot, run_case, wait_until
from overload_support import ChangeProbe, list_cpus, occupy_cpu, pin_process, plug_vehicles, start_peak_load

SCALE = 0.25
PROBED_DEPOTS = [make_depot(f"probe{index}", 10) for index in range(12)]


def check_relief(cluster):
    slow_cpu, peer_cpu, *other_cpus = list_cpus()
    cluster.start_all(plugs_vehicles=False)
    slow, *peers = cluster.get_nodes("controller")
    os.sched_setaffinity(0, other_cpus)
    for node in cluster.nodes:
        pin_process(node.process.pid, [slow_cpu] if node == slow else [peer_cpu] if node in peers else other_cpus)
    start_peak_load(cluster, SCALE, int(5000 * SCALE), 60)
    charger_ids = plug_vehicles(cluster, PROBED_DEPOTS)
    time.sleep(8)
    counts, cuts = [slow.get_metric("ampgrant_controller_chargers")], ChangeProbe(cluster, charger_ids, "safety", 0.25)
    with occupy_cpu(slow_cpu, 1):
        relief_seconds = wait_until(lambda: 0 < slow.get_metric("ampgrant_controller_chargers") <= counts[0] / 2, 20, 0.1)
        for _ in range(20):
            counts.append(slow.get_metric("ampgrant_controller_chargers"))
            time.sleep(1)
    log_message("its chargers at the start, and in each second after the relief:", *map(int, counts))
    regained_count = int(max(count - min(counts[:index + 1]) for index, count in enumerate(counts)))
    cut_seconds = max(seconds if status == 200 else float("inf") for _, status, seconds in cuts.stop())
    return relief_seconds <= 3.5 and regained_count == 0 and cut_seconds <= 1, \
        f"expected relief within 3.5 s, 0 regained chargers and cuts within 1 s, actual {relief_seconds} s, {regained_count} and {cut_seconds} s"


run_case(check_relief, make_benchmark_depots(SCALE) + PROBED_DEPOTS, zones={"api": (1,)}, is_relayed=False)
