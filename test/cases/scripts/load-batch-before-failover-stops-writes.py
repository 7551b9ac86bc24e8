"""The third store is behind 4 Mbit/s. An operator saves one large batch, and the leader is killed a second later.

A safety write must succeed within 1 s of that one failure (P7), and no lease may expire. --control leaves the batch out.
That link needs over 5 s for the batch, so the case waits only BATCH_SECONDS for its response.
Further arguments: the number of rules, "lossy" for 70 ms and 1% loss instead, and "degraded" for a link that was fast when the stores connected.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

from limits_network import IS_CONTROL, SetupError, log_message, make_depot, make_schedule_batch, run_case

DEPOTS = [make_depot(f"d{index}", 300) for index in range(3)]
RULE_COUNT = next((int(argument) for argument in sys.argv[1:] if argument.isdigit()), 100_000)
BATCH_SECONDS = 1.5
IS_DEGRADED = "degraded" in sys.argv
LINK = {"round_trip_ms": 70, "loss_percent": 1} if "lossy" in sys.argv else {"round_trip_ms": 20, "kbit_per_second": 4000, "queue_ms": 30}


def limit_third_zone(cluster):
    for zone in (1, 2):
        cluster.set_link(zone, 3, **LINK)


def check_failover(cluster):
    if not IS_DEGRADED:
        limit_third_zone(cluster)
    cluster.start_all()
    leader = cluster.move_leader(1)
    if IS_DEGRADED:
        limit_third_zone(cluster)
    body = make_schedule_batch(DEPOTS[0], RULE_COUNT)
    time.sleep(8)
    if not IS_CONTROL:
        batch = ThreadPoolExecutor(1).submit(cluster.call_api, "POST", "/v1/rules:batch", body, "operator")
        if wait([batch], BATCH_SECONDS).done and batch.result()[0] != 200:
            raise SetupError(f"the batch got {batch.result()}")
    time.sleep(1)
    if cluster.get_leader() is not leader:
        raise SetupError("the leader has changed")
    log_message("problems:", cluster.call_api("GET", "/v1/cluster")[1].get("problems"))
    cluster.kill_nodes([leader])
    write_seconds, cut_seconds = cluster.measure_safety_cut("d1-0", 90, cluster.get_nodes("api")[1])
    time.sleep(3)
    expiry_count = cluster.count_lease_expiries()
    return cut_seconds <= 1 and not expiry_count, (f"after the leader's death: expected a cut within 1 s and no lease expiry, "
                                                   f"actual a write after {write_seconds} s, its cut after {cut_seconds} s and {expiry_count} expiries")


run_case(check_failover, DEPOTS, zones={"controller": (1, 2), "gateway": (1, 2), "api": (1, 2)})
