"""An operator's batch is on a site's slow uplink when an admin changes a label of its depot. A second later, a safety cap for that label is saved.

The cap must reach the chargers within 1 s (P6). With the argument "removed" the cap is for the former label, and must stop no vehicle (P8).
--control leaves the batch out.
"""

import sys
import time

from limits_network import IS_CONTROL, SetupError, log_message, make_depot, make_schedule_batch, require_until, run_case, wait_until

DEPOT = make_depot("d0", 24, site_node=True, offline_percent=100, labels={"feeder": "old"})
RULE_COUNT, IS_LABEL_REMOVED = 9600, "removed" in sys.argv


def write_item(cluster, method, path, body, role):
    if (response := cluster.call_api(method, path, body, role))[0] != 200:
        raise SetupError(f"{method} {path} returned {response}")


def check_cut(cluster):
    cluster.start_all()
    require_until(lambda: cluster.get_owners()["d0"] == "site-d0", 60, "the site owns its depot")
    cluster.set_uplink(round_trip_ms=60, kbit_per_second=256, queue_ms=1000)
    # The kernel keeps a connection's least round trip for 5 minutes.
    cluster.kill_nodes(cluster.get_nodes("site"))
    cluster.start_nodes(cluster.get_nodes("site"))
    time.sleep(10)
    require_until(lambda: cluster.get_owners()["d0"] == "site-d0" and min(cluster.list_amps().values()) == 32, 60, "all chargers have 32 A")
    if not IS_CONTROL:
        write_item(cluster, "POST", "/v1/rules:batch", make_schedule_batch(DEPOT, RULE_COUNT), "operator")
    write_item(cluster, "PUT", "/v1/depots/d0?allow_loosening=true", {**DEPOT, "labels": {"feeder": "new"}}, "admin")
    time.sleep(1)
    write_item(cluster, "PUT", "/v1/rules/feeder-fault", {"tier": "safety", "scope": {"labels": {"feeder": "old" if IS_LABEL_REMOVED else "new"}}, "max_amps": 0}, "safety")
    seconds = wait_until(lambda: cluster.get_amps("d0-0") == 0, 20)
    if IS_LABEL_REMOVED:
        log_message("seconds until it charges again:", wait_until(lambda: cluster.get_amps("d0-0") > 0, 30))
        return seconds > 20, f"seconds until a cap that never covered the depot stopped its vehicles: expected inf, actual {seconds}"
    return seconds <= 1, f"seconds from the saved safety cap until the charger is at 0 A: expected at most 1, actual {seconds}"


# The second depot keeps the former label, since a scope must match when it is saved.
run_case(check_cut, [DEPOT] + [{**make_depot("d1", 1), "labels": DEPOT["labels"]}] * IS_LABEL_REMOVED)
