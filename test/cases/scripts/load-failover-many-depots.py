"""P7: a safety cut must take under 1 s while one server is dead or frozen, with a depot count inside the limits.

Usage: failover-many-depots [ROLE [SIGNAL [DEPOT_COUNT [CHARGER_COUNT]]]]
"""

from stress_probe import *

role, signal_name, depot_count, charger_count = parse_arguments("controller", "SIGSTOP", 15_000, 1)
with start_cluster(make_fleet(depot_count, charger_count)) as cluster:
    cluster.plug_vehicles()
    time.sleep(3)
    charger_ids = iterate_charger_ids(depot_count, charger_count)
    baseline = probe_cuts(cluster, charger_ids, "undisturbed", 4, 0.1)
    node = cluster.get_leader() if role == "store" else cluster.get_nodes(role)[0]
    threading.Timer(0.5, cluster.signal_node, (node, signal.Signals[signal_name])).start()
    result = probe_cuts(cluster, charger_ids, f"{signal_name} {node['name']}", 6, 0.1)
    cluster.signal_node(node, signal.SIGCONT)
    exit_with_verdict(baseline, result, probe_cuts(cluster, charger_ids, "after the fault", 4, 0.1))
