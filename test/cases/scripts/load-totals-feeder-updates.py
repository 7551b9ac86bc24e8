"""Updates of per-feeder totals, below the documented 25 writes/s, must not delay a safety cut. No total is binding.

Usage: totals-feeder-updates [FEEDER_COUNT [DEPOT_COUNT [WRITES_PER_SECOND [DURATION_SECONDS]]]]
"""

from stress_probe import *

feeder_count, depot_count, write_rate, duration_seconds = parse_arguments(1000, 2000, 16, 15)


def make_total(feeder_index, amps):
    return {"tier": "utility", "scope": {"labels": {"feeder": f"f{feeder_index}"}}, "total_max_amps": amps}


with start_cluster([make_depot(f"d{index}", 1, {"feeder": f"f{index % feeder_count}"}) for index in range(depot_count)]) as cluster:
    cluster.plug_vehicles()
    charger_ids = iterate_charger_ids(depot_count, 1)
    put_rules(cluster, [{"id": f"total-{index}", **make_total(index, 1_000_000)} for index in range(feeder_count)], "utility")
    time.sleep(3)
    baseline = probe_cuts(cluster, charger_ids, "undisturbed", 3)

    def make_update(index):
        return "PUT", f"/v1/rules/total-{index % feeder_count}", make_total(index % feeder_count, 1_000_001 + index), "utility"

    with generate_load(cluster, make_update, write_rate, 100, 1, duration_seconds):
        loaded = probe_cuts(cluster, charger_ids, "with updates", duration_seconds)
    exit_with_verdict(baseline, loaded, probe_cuts(cluster, charger_ids, "after the load", 4))
