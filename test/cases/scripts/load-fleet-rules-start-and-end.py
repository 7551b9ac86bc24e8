"""P6: fleet rules that start and end 25 times a second, and each change every target, must not delay a safety cut past 1 s.

Usage: fleet-rules-start-and-end [DEPOT_COUNT [CHARGER_COUNT [CHANGES_PER_SECOND]]]
"""

from stress_probe import *

depot_count, charger_count, change_rate = parse_arguments(15_000, 1, 25)
RULE_COUNT = 1000
with start_cluster(make_fleet(depot_count, charger_count)) as cluster:
    cluster.plug_vehicles()
    charger_ids, start_time = iterate_charger_ids(depot_count, charger_count), time.time() + 5
    baseline = probe_cuts(cluster, charger_ids, "undisturbed", 2, 0.1)
    put_rules(cluster, [{"id": f"r{index}", "tier": "operator", "scope": {"fleet": True}, "charger_max_amps": 8 + index * 7 % 11,
                         "start_time": format_time(start_time + index / change_rate), "end_time": format_time(start_time + (index + 0.5) / change_rate)}
                        for index in range(RULE_COUNT)], "operator")
    exit_with_verdict(baseline, probe_cuts(cluster, charger_ids, "while they start and end", 20, 0.1))
