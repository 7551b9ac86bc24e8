"""P6: the start of very many rules in one depot must not delay a safety cut there past 1 s.

Usage: start-in-one-depot [RULE_COUNT]
"""

from stress_probe import *

(rule_count,) = parse_arguments(960_000)
with start_cluster(make_fleet(1, 300)) as cluster:
    cluster.plug_vehicles()
    charger_ids, start_time = iterate_charger_ids(1, 300), int(time.time()) + 50
    for offset in range(0, rule_count, 60_000):
        put_rules(cluster, [{"id": f"r{index}", "tier": "operator", "scope": {"charger": f"d0-{index % 300}"}, "max_amps": 16,
                             "start_time": format_time(start_time)} for index in range(offset, offset + 60_000)],
                  cluster.create_token(f"operator-{offset}", "operator"))
    time.sleep(max(start_time - 5 - time.time(), 0))
    baseline = probe_cuts(cluster, charger_ids, "before the start", 2, 0.1)
    assert time.time() < start_time, "the rules started during the setup"
    exit_with_verdict(baseline, probe_cuts(cluster, charger_ids, "across the start", 7, 0.1))
