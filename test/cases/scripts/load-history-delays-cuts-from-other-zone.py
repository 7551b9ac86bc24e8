"""The zones are 20 ms apart at 2 Mbit/s with a queue of 1.5 s. An operator keeps saving batches, so the audit trail has a backlog.

The followers then send it to the record store's leader too. Each safety cut through an api node in a follower's zone must take at most 1 s (P6).
"""

import threading
import time

from limits_network import CutProbe, log_message, make_depot, make_schedule_batch, run_case

DEPOTS = [make_depot(f"d{index}", 150) for index in range(2)]
RULE_COUNT, DURATION_SECONDS = 1000, 25


def check_cuts(cluster):
    cluster.set_zone_links(round_trip_ms=20, kbit_per_second=2000, queue_ms=1500)
    cluster.start_all()
    apis, leader_index = cluster.get_nodes("api"), cluster.get_leader().zone - 1
    deadline, statuses = time.monotonic() + DURATION_SECONDS, []

    def send_batches():
        while time.monotonic() < deadline:
            statuses.append(cluster.call_api("POST", "/v1/rules:batch", make_schedule_batch(DEPOTS[0], RULE_COUNT), "operator", apis[leader_index])[0])

    sender = threading.Thread(target=send_batches)
    sender.start()
    probe = CutProbe(cluster, [charger["id"] for charger in DEPOTS[1]["chargers"]], 0.25, api=apis[leader_index - 1])
    sender.join()
    results = probe.stop()
    log_message("saved batches:", statuses.count(200), "slowest cuts:", sorted(result[3] for result in results)[-10:])
    delays = [cut_seconds for _, _, _, cut_seconds in results]
    return max(delays) <= 1, f"slowest safety cut: expected at most 1 s, actual {max(delays)} s, with {sum(delay > 1 for delay in delays)} of {len(delays)} late"


run_case(check_cuts, DEPOTS)
