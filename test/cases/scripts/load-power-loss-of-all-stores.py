"""P4: after a power loss of all stores, a safety cut must be in force within 5 s of their start. They share four cores.

Usage: power-loss-of-all-stores [RULE_COUNT]
"""

import shutil

from stress_probe import *

(rule_count,) = parse_arguments(960_000)
with start_cluster(make_fleet(100, 10)) as cluster:
    cluster.plug_vehicles()
    start_hour = (time.gmtime().tm_hour + 6) % 24
    for offset in range(0, rule_count, 60_000):
        put_rules(cluster, [{"id": f"r{index}", "tier": "operator", "scope": {"charger": f"d{index % 100}-{index // 100 % 10}"}, "max_amps": 16,
                             "daily": {"start": f"{start_hour:02}:{index % 59:02}", "end": f"{start_hour:02}:59"}} for index in range(offset, offset + 60_000)],
                  cluster.create_token(f"operator-{offset}", "operator"))
    time.sleep(3)
    log_message("undisturbed", cluster.measure_safety_cut("d0-0"))
    for node in cluster.get_nodes("store"):
        cluster.signal_node(node, signal.SIGKILL)
    time.sleep(2)
    for node in cluster.get_nodes("store"):
        arguments = [part for argument in node["command"] for part in argument.split("=", 1)]
        shutil.rmtree(arguments[arguments.index("--runtime-dir") + 1])
        cluster.restart_node(node)
    cluster.isolate_cpus("store")
    cut_seconds = cluster.measure_safety_cut("d1-0", 120)["cut_seconds"]
    log_message("no cut within 120 s" if cut_seconds is None else f"the first cut took {cut_seconds} s after the start (limit 5)")
    sys.exit(cut_seconds is None or cut_seconds > 5)
