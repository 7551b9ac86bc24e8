"""A store behind links of 4 Mbit/s is down for 30 s of the peak rate. It returns, and the leader is killed 3 s later.

The other store needs that catch-up for its majority, and must stay the leader meanwhile. The link carries the control state's
part in about 15 s, so no lease may expire. --control has no rate limit.
"""

import time

from limits_network import IS_CONTROL, make_benchmark_depots, run_case

SCALE, RATE, LOAD_SECONDS, TIMEOUT_SECONDS, MAX_TERM_COUNT = 0.03, 5000, 30, 60, 2


def check_catch_up(cluster):
    stores, api = cluster.get_nodes("store"), cluster.get_nodes("api")[1]
    get_term = lambda: int(max(node.get_metric("ampgrant_store_raft_term") for node in stores))
    cluster.set_link(1, 2, round_trip_ms=2)
    for zone in (1, 2):
        cluster.set_link(zone, 3, round_trip_ms=20, kbit_per_second=0 if IS_CONTROL else 4000, queue_ms=30)
    cluster.start_all(plugs_vehicles=False)
    cluster.move_leader(zone=1)
    cluster.kill_nodes(stores[2:])
    load = cluster.start_load(SCALE, RATE, LOAD_SECONDS + 60, api)
    time.sleep(LOAD_SECONDS)
    load.kill()
    cluster.start_nodes(stores[2:])
    time.sleep(3)
    first_term = get_term()
    cluster.kill_nodes([cluster.get_leader()])
    write_seconds = cluster.measure_safety_cut("d0002-001", TIMEOUT_SECONDS, api)[0]
    term_count, expiry_count = get_term() - first_term, cluster.count_lease_expiries()
    summary = f"expected at most {MAX_TERM_COUNT} new terms and 0 lease expiries, actual {term_count} and {expiry_count}; a write took {write_seconds} s"
    return write_seconds <= TIMEOUT_SECONDS and term_count <= MAX_TERM_COUNT and expiry_count == 0, summary


run_case(check_catch_up, make_benchmark_depots(SCALE))
