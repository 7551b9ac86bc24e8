"""A safety cap with an end_time reaches a site while an operator's batch is on its uplink. The uplink fails 2 s later.

The offline site must end the cap by itself (D10), so its vehicles must charge again within 10 s of the end_time.
--control leaves the batch out.
"""

import time

from limits_network import IS_CONTROL, SetupError, log_message, make_depot, make_schedule_batch, require_until, run_case, wait_until

DEPOT = make_depot("d0", 24, site_node=True, offline_percent=100)
RULE_COUNT, CAP_SECONDS, OBSERVED_SECONDS = 9600, 8, 60


def check_cap_ends(cluster):
    cluster.start_all()
    require_until(lambda: cluster.get_owners() == {"d0": "site-d0"}, 60, "the site owns its depot")
    cluster.set_uplink(round_trip_ms=60, kbit_per_second=256, queue_ms=1000)
    # The kernel keeps a connection's least round trip for 5 minutes.
    cluster.kill_nodes(cluster.get_nodes("site"))
    cluster.start_nodes(cluster.get_nodes("site"))
    time.sleep(10)
    require_until(lambda: min(cluster.list_amps().values()) == 32, 60, "all chargers have 32 A")
    if not IS_CONTROL and (status := cluster.call_api("POST", "/v1/rules:batch", make_schedule_batch(DEPOT, RULE_COUNT), "operator")[0]) != 200:
        raise SetupError(f"the batch got status {status}")
    end_time = int(time.time()) + CAP_SECONDS
    rule = {"tier": "safety", "scope": {"depot": "d0"}, "max_amps": 0, "end_time": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(end_time))}
    if (status := cluster.call_api("PUT", "/v1/rules/short-stop", rule, "safety")[0]) != 200:
        raise SetupError(f"the cap got status {status}")
    require_until(lambda: max(cluster.list_amps().values()) == 0, 3, "the cap has stopped all chargers")
    time.sleep(2)
    cluster.set_uplink(loss_percent=100)
    time.sleep(end_time - time.time())
    seconds = wait_until(lambda: min(cluster.list_amps().values()) > 0, OBSERVED_SECONDS, 0.5)
    log_message("limits:", sorted(set(cluster.list_amps().values())), "rule:", cluster.call_api("GET", "/v1/rules/short-stop/status"))
    cluster.set_uplink(round_trip_ms=60, kbit_per_second=256, queue_ms=1000)
    log_message("seconds from the link's return until all charge:", wait_until(lambda: min(cluster.list_amps().values()) > 0, 60, 0.5))
    return seconds <= 10, f"seconds from the cap's end_time until the offline site's vehicles charge: expected at most 10, actual {seconds} (observed for {OBSERVED_SECONDS} s)"


run_case(check_cap_ends, [DEPOT])
