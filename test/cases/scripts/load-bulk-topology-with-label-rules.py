"""One topology write inside the 80,000 limit must not delay a safety cut, also beside 1,000 label rules of two tiers.

Usage: bulk-topology-with-label-rules [DEPOT_COUNT [RULE_COUNT]]
"""

from stress_probe import *

depot_count, rule_count = parse_arguments(10_000, 1000)


def make_patch(rating_amps, count=depot_count):
    return {"depots": [{"id": f"e{index}", "labels": {"feeder": f"f{index % 1000}"}, "circuits": [{"id": "root", "rating_amps": rating_amps}]} for index in range(count)]}


with start_cluster(make_fleet(20, 50) + make_patch(100, 1000)["depots"]) as cluster:
    cluster.plug_vehicles()
    charger_ids, results = iterate_charger_ids(20, 50), []
    for tier in ("utility", "operator") if rule_count else ():
        put_rules(cluster, [{"id": f"{tier}-{index}", "tier": tier, "scope": {"labels": {"feeder": f"f{index}"}}, "max_amps": 1000} for index in range(rule_count)], tier)
    baseline = probe_cuts(cluster, charger_ids, "undisturbed", 2, 0.1)
    for label, rating_amps in (("add depots", 100), ("lower ratings", 90)):
        body = json.dumps(make_patch(rating_amps)).encode()
        threading.Timer(0.3, lambda: log_message("PATCH", str(cluster.send_request("PATCH", "/v1/topology", body))[:60])).start()
        results.append(probe_cuts(cluster, charger_ids, label, 5, 0.1))
    exit_with_verdict(baseline, *results)
