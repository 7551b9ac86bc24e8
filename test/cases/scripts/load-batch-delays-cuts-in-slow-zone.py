"""The third zone is behind 4 Mbit/s with a queue of 1.5 s, as in journal/failover-backlog.md. No node fails.

An operator saves large batches for a depot whose owner is near the leader. Each safety cut in a depot
of the third zone's controller must take at most 1 s (P6). --control leaves the batches out.
"""

import sys
import time

from limits_network import IS_CONTROL, CutProbe, log_message, make_depot, make_schedule_batch, require_until, run_case

DEPOTS = [make_depot(f"d{index}", 300) for index in range(3)]
RULE_COUNT = next((int(argument) for argument in sys.argv[1:] if argument.isdigit()), 100_000)
BATCH_COUNT, BATCH_INTERVAL_SECONDS = 3, 8


def check_cuts(cluster):
    for zone in (1, 2):
        cluster.set_link(zone, 3, round_trip_ms=20, kbit_per_second=4000, queue_ms=1500)
    cluster.start_all()
    cluster.move_leader(1)
    require_until(lambda: len(set(cluster.get_owners().values())) == 3, 60, "each controller owns a depot")
    time.sleep(8)
    owners = cluster.get_owners()
    near_depot, far_depot = (next(depot for depot in DEPOTS if owners[depot["id"]] == name) for name in ("controller-1", "controller-3"))
    bodies = [make_schedule_batch(near_depot, RULE_COUNT) for _ in range(BATCH_COUNT)]
    probe = CutProbe(cluster, [charger["id"] for charger in far_depot["chargers"]], 0.25)
    for body in bodies:
        if not IS_CONTROL:
            log_message("the batch got", cluster.call_api("POST", "/v1/rules:batch", body, "operator")[0])
        time.sleep(BATCH_INTERVAL_SECONDS)
    delays = [cut_seconds for _, _, _, cut_seconds in probe.stop()]
    log_message("seconds of each cut:", delays, "owners before and after:", owners, cluster.get_owners())
    return max(delays) <= 1, f"slowest safety cut: expected at most 1 s, actual {max(delays)} s, with {sum(delay > 1 for delay in delays)} of {len(delays)} late"


run_case(check_cuts, DEPOTS)
