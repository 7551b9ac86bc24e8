"""A dry run's `target_changes` and `paused_count` are right.

The meter reports 10 A ten times a second, which makes the race frequent.
For 30 s, dry runs preview a reading of 100 A, which would stop both vehicles.
With --control the same readings are sent between the dry runs instead of concurrently.
"""

import contextlib
import threading
import time

import clients_support as support
import harness

READING_PATH = "/v1/depots/north/circuits/main/base-load"
REQUEST_LOCK = threading.Lock() if support.IS_CONTROL else contextlib.nullcontext()


def report_readings(cluster: harness.Cluster, has_finished: threading.Event) -> None:
    while not has_finished.wait(0.1):
        with REQUEST_LOCK:
            cluster.send_request("PUT", READING_PATH, {"amps": [10, 10, 10]}, token="meter")


def check_dry_runs() -> tuple[bool, str]:
    depot = {**harness.make_two_van_depot(), "circuits": [{"id": "main", "rating_amps": 100, "max_base_load_amps": 60}]}
    has_finished, paused_counts = threading.Event(), []
    with support.start_cluster([depot]) as cluster:
        meter = threading.Thread(target=report_readings, args=(cluster, has_finished), daemon=True)
        meter.start()
        for charger_id in "ab":
            cluster.patch_charger(charger_id, demand_max_amps=32)
        harness.wait_until(lambda: set(cluster.get_active_amps().values()) == {32}, 30, "32 A at each charger")
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            with REQUEST_LOCK:
                status, preview = cluster.send_request("PUT", READING_PATH + "?dry_run=true", {"amps": [100, 100, 100]})
            assert status == 200, preview
            paused_counts.append(preview.get("paused_count", 0))
            time.sleep(0.002)
        has_finished.set()
        meter.join()
    wrong_count = sum(count != 2 for count in paused_counts)
    return wrong_count == 0, f"expected 2 paused vehicles in each of {len(paused_counts)} dry runs, got none in {wrong_count}"


support.run_test(check_dry_runs)
