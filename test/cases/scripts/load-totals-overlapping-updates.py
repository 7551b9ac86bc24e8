"""Updates of the 16 permitted fleet totals, below the documented 25 writes/s, must not delay a safety cut. No total is binding.

Usage: totals-overlapping-updates [TOTAL_COUNT [DEPOT_COUNT [WRITES_PER_SECOND [DURATION_SECONDS [CHARGER_COUNT]]]]]
"""

from stress_probe import *

total_count, depot_count, write_rate, duration_seconds, charger_count = parse_arguments(16, 4000, 20, 15, 1)


def make_batch(index):
    rules = [{"id": f"total-{offset}", "tier": "operator", "scope": {"fleet": True}, "total_max_amps": 10_000_000 + index} for offset in range(total_count)]
    return "POST", "/v1/rules:batch", {"put": rules}, "operator"


with start_cluster(make_fleet(depot_count, charger_count)) as cluster:
    cluster.plug_vehicles()
    charger_ids = iterate_charger_ids(depot_count, charger_count)
    assert cluster.send_request(*make_batch(0))[0] == 200
    time.sleep(3)
    baseline = probe_cuts(cluster, charger_ids, "undisturbed", 3)
    with generate_load(cluster, make_batch, write_rate, 100, 1, duration_seconds):
        loaded = probe_cuts(cluster, charger_ids, "with updates", duration_seconds)
    exit_with_verdict(baseline, loaded, probe_cuts(cluster, charger_ids, "after the load", 4))
