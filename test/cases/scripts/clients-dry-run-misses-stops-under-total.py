"""A dry run's `target_changes` and `paused_count` are right, also under a total.

A depot's meter reads 10 A, and its `max_base_load_amps` is 120 A. A total of 110 A is previewed and then saved.
With --control the total is 150 A, which is above that maximum.
"""

import json
import threading
import time

import clients_support as support
import harness

CHARGER_IDS = ["a", "b", "c"]


def report_readings(cluster: harness.Cluster, has_finished: threading.Event) -> None:
    while not has_finished.wait(0.5):
        cluster.send_request("PUT", "/v1/depots/north/circuits/main/base-load", {"amps": [10, 10, 10]}, token="meter")


def check_dry_run() -> tuple[bool, str]:
    depot = {"id": "north", "circuits": [{"id": "main", "rating_amps": 250, "max_base_load_amps": 120}],
             "chargers": [{"id": charger_id, "circuit": "main", "max_amps": 32} for charger_id in CHARGER_IDS]}
    command = ["rule", "set", "feeder", "--tier", "utility", "--fleet", "--total-max-amps", "150" if support.IS_CONTROL else "110", "--json"]
    has_finished = threading.Event()
    with support.start_cluster([depot]) as cluster:
        meter = threading.Thread(target=report_readings, args=(cluster, has_finished), daemon=True)
        meter.start()
        for charger_id in CHARGER_IDS:
            cluster.patch_charger(charger_id, demand_max_amps=32)
        harness.wait_until(lambda: set(cluster.get_active_amps().values()) == {32}, 30, "32 A at each charger")
        time.sleep(2)
        preview = json.loads(support.require_success(support.run_cli(cluster, *command, "--dry-run")))
        support.require_success(support.run_cli(cluster, *command))
        time.sleep(8)
        active_amps = cluster.get_active_amps()
        has_finished.set()
        meter.join()
    previewed_amps = dict.fromkeys(CHARGER_IDS, 32) | {change["charger"]: change["new_target_amps"] for change in preview["target_changes"]}
    return previewed_amps == active_amps, (
        f"expected the previewed limits {previewed_amps} with {preview.get('paused_count', 0)} paused vehicles, got {active_amps}")


support.run_test(check_dry_run)
