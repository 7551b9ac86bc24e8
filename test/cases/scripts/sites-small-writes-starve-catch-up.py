"""Operators save 100 rules of 1 KB a second for a depot whose site has a slow uplink, as in journal/early-updates.md. The site restarts.

Its depot has 2,400 rules, which take 3 s of the link. A safety cut that is saved 15 s after the restart must take at most 1 s (P6),
and no lease may expire. --control leaves the operators' writes out.
"""

import secrets
import threading
import time

from limits_network import IS_CONTROL, SetupError, log_message, make_depot, make_schedule_batch, require_until, run_case

DEPOT = make_depot("d0", 24, site_node=True, offline_percent=100)
RULE_COUNT, WRITER_COUNT, WRITE_INTERVAL_SECONDS, CUT_TIMEOUT_SECONDS = 2400, 8, 0.08, 60


def write_small_rules(cluster, writer_index):
    while True:
        rule = {"tier": "operator", "scope": {"charger": f"d0-{writer_index + 1}"}, "priority": 1, "reason": secrets.token_hex(500)}
        cluster.call_api("PUT", f"/v1/rules/long-{writer_index}", rule, "operator")
        time.sleep(WRITE_INTERVAL_SECONDS)


def restart_site(cluster):
    cluster.kill_nodes(cluster.get_nodes("site"))
    cluster.start_nodes(cluster.get_nodes("site"))
    time.sleep(15)


def check_cut(cluster):
    cluster.start_all()
    if (status := cluster.call_api("POST", "/v1/rules:batch", make_schedule_batch(DEPOT, RULE_COUNT), "operator")[0]) != 200:
        raise SetupError(f"the batch got status {status}")
    require_until(lambda: cluster.get_owners() == {"d0": "site-d0"}, 60, "the site owns its depot")
    cluster.set_uplink(round_trip_ms=60, kbit_per_second=256, queue_ms=1000)
    # The kernel keeps a connection's least round trip for 5 minutes.
    restart_site(cluster)
    require_until(lambda: cluster.get_owners() == {"d0": "site-d0"} and min(cluster.list_amps().values()) == 32, 60, "all chargers have 32 A")
    for writer_index in range(0 if IS_CONTROL else WRITER_COUNT):
        threading.Thread(target=write_small_rules, args=(cluster, writer_index), daemon=True).start()
    restart_site(cluster)
    _, cut_seconds = cluster.measure_safety_cut("d0-0", CUT_TIMEOUT_SECONDS)
    log_message("owners:", cluster.get_owners(), "limits:", sorted(set(cluster.list_amps().values())))
    expiry_count = cluster.count_lease_expiries()
    return cut_seconds <= 1 and not expiry_count, (f"expected a cut within 1 s and no lease expiry, actual {cut_seconds} s "
                                                   f"(observed for {CUT_TIMEOUT_SECONDS} s) and {expiry_count} expiries")


run_case(check_cut, [DEPOT])
