"""Depot operators that each stay within their own pacing must not delay a safety cut in another depot.

Usage: batches-by-several-tokens [TOKEN_COUNT [RULE_COUNT [plain|daily]]]
"""

from stress_probe import *

token_count, rule_count, mode = parse_arguments(8, 100_000, "daily")
with start_cluster(make_fleet(20, 50) + [make_depot(f"h{index}", 50) for index in range(token_count)]) as cluster:
    cluster.plug_vehicles()
    charger_ids = iterate_charger_ids(20, 50)
    tokens = [cluster.create_token(f"operator-{index}", "operator", depots=[f"h{index}"]) for index in range(token_count)]
    format_minute = lambda minute: f"{minute // 60 % 24:02}:{minute % 60:02}"
    make_schedule = lambda index: {"daily": {"start": format_minute(index), "end": format_minute(index + 30)}} if mode == "daily" else {}
    bodies = [json.dumps({"put": [{"id": f"r{depot}-{index}", "tier": "operator", "scope": {"charger": f"h{depot}-{index % 50}"}, "max_amps": 10 + index % 20, **make_schedule(index)}
                                  for index in range(rule_count)]}).encode() for depot in range(token_count)]
    baseline = probe_cuts(cluster, charger_ids, "undisturbed", 3)
    with generate_load(cluster, lambda index: ("POST", "/v1/rules:batch", bodies[index % token_count], tokens[index % token_count]), None, token_count, 1, 25):
        loaded = probe_cuts(cluster, charger_ids, "with batches", 25)
    exit_with_verdict(baseline, loaded, probe_cuts(cluster, charger_ids, "after the load", 4))
