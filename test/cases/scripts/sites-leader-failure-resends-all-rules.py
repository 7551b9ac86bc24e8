"""A site on a slow uplink has all 12,000 rules of its depot, and an operator saves ten small changes a second. The store's leader is killed.

One failed store must not lower a limit (P7), and a change must still arrive within seconds. --control leaves the 12,000 rules out.
"""

import itertools
import threading
import time

from limits_network import IS_CONTROL, SetupError, log_message, make_depot, make_schedule_batch, require_until, run_case

DEPOT = make_depot("d0", 120, site_node=True, offline_percent=25)
RULE_COUNT = 120 * 96


def write_small_rules(cluster):
    for index in itertools.count():
        cluster.call_api("PUT", "/v1/rules/small", {"tier": "operator", "scope": {"charger": "d0-1"}, "priority": index % 2}, "operator")
        time.sleep(0.1)


def check_limits(cluster):
    cluster.start_all()
    if not IS_CONTROL and (status := cluster.call_api("POST", "/v1/rules:batch", make_schedule_batch(DEPOT, RULE_COUNT), "operator")[0]) != 200:
        raise SetupError(f"the batch got status {status}")
    require_until(lambda: cluster.get_owners() == {"d0": "site-d0"}, 60, "the site owns its depot")
    cluster.set_uplink(round_trip_ms=60, kbit_per_second=256, queue_ms=1000)
    # The kernel keeps a connection's least round trip for 5 minutes.
    cluster.kill_nodes(cluster.get_nodes("site"))
    cluster.start_nodes(cluster.get_nodes("site"))
    time.sleep(30)
    require_until(lambda: cluster.get_owners() == {"d0": "site-d0"} and min(cluster.list_amps().values()) == 32, 90, "all chargers have 32 A")
    threading.Thread(target=write_small_rules, args=(cluster,), daemon=True).start()
    time.sleep(3)
    cluster.kill_nodes([cluster.get_leader()])
    sums, start_time = [], time.monotonic()
    while time.monotonic() < start_time + 30:
        sums.append(sum(cluster.list_amps().values()))
        time.sleep(1)
    log_message("sum of the limits in each second:", sums)
    return min(sums) == 32 * 120, f"lowest sum of the limits after the leader's death: expected {32 * 120} A, actual {min(sums)} A"


run_case(check_limits, [DEPOT])
