#!/usr/bin/env python3
"""A vehicle keeps charging while the site's solar generation makes its base load negative on some phases.

Right result: the reading [-9.5, -10.2, 3.0] is saved, with its negative values counted as at most 0 A, and the vehicle keeps 16 A.
With --control the reading is [0, 0, 3.0].
"""

import time

import clients_support as support
import harness

READING_AMPS = [0, 0, 3.0] if support.IS_CONTROL else [-9.5, -10.2, 3.0]
DEPOT = {"id": "yard", "circuits": [{"id": "main", "rating_amps": 20, "max_base_load_amps": 16, "max_overload_percent": 100, "max_export_amps": 11}],
         "chargers": [{"id": "a", "circuit": "main", "max_amps": 16}]}


def check_export() -> tuple[bool, str]:
    with support.start_cluster([DEPOT], "--stores", "1") as cluster:
        def send_readings(amps: list[float], count: int) -> int:
            for _ in range(count):
                status_code = cluster.send_request("PUT", "/v1/depots/yard/circuits/main/base-load", {"amps": amps})[0]
                time.sleep(1)
            return status_code

        cluster.patch_charger("a", demand_max_amps=16)
        harness.wait_until(lambda: send_readings([1, 1, 3], 1) and cluster.get_active_amps()["a"] == 16, 30, "a limit of 16 A")
        status_code, active_amps = send_readings(READING_AMPS, 14), cluster.get_active_amps()["a"]
    return active_amps == 16, f"expected 16 A beside the reading {READING_AMPS}, got {active_amps} A and status_code={status_code}"


support.run_test(check_export)
