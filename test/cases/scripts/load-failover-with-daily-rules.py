"""P7: a takeover of depots with half of all rules must not delay a safety cut past 1 s.

Usage: failover-with-daily-rules [RULE_COUNT [SIGNAL]]
"""

from stress_probe import *

rule_count, signal_name = parse_arguments(720_000, "SIGSTOP")
with start_cluster(make_fleet(100, 50)) as cluster:
    cluster.plug_vehicles()
    charger_ids, start_hour = iterate_charger_ids(100, 50), (time.gmtime().tm_hour + 6) % 24
    for offset in range(0, rule_count, 60_000):
        put_rules(cluster, [{"id": f"r{index}", "tier": "operator", "scope": {"charger": f"d{index % 100}-{index // 100 % 50}"}, "max_amps": 16,
                             "daily": {"start": f"{start_hour:02}:{index % 59:02}", "end": f"{start_hour:02}:59"}} for index in range(offset, offset + 60_000)],
                  cluster.create_token(f"operator-{offset}", "operator"))
    time.sleep(3)
    baseline, results = probe_cuts(cluster, charger_ids, "undisturbed", 2, 0.1), []
    for node in (cluster.get_leader(), cluster.get_node("controller-1")):
        threading.Timer(0.5, cluster.signal_node, (node, signal.Signals[signal_name])).start()
        results.append(probe_cuts(cluster, charger_ids, f"{signal_name} {node['name']}", 4, 0.1))
        cluster.signal_node(node, signal.SIGCONT)
        time.sleep(2)
    exit_with_verdict(baseline, *results)
