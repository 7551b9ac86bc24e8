"""After a gateway's certificate is renewed, a safety cut must still take under 1 s beside a frozen gateway (P7).

The script renews gateway-1, restarts it, waits until the cluster is healthy, freezes gateway-2 and lowers a cap.
With --control nothing is renewed.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from harness import build_binary, start_cluster, wait_until
from recovery_support import IS_CONTROL, run_in_network_namespace

CHARGER_COUNT, CAP_AMPS = 90, 10


def check_renewal():
    chargers = [{"id": f"c{index}", "circuit": "main", "max_amps": 32, "fallback_amps": 6} for index in range(CHARGER_COUNT)]
    with start_cluster([{"id": "north", "circuits": [{"id": "main", "rating_amps": 3000}], "chargers": chargers}], "--gateways", "3") as cluster:
        for charger in chargers:
            cluster.patch_charger(charger["id"], demand_min_amps=6, demand_max_amps=32)
        wait_until(lambda: set(cluster.get_active_amps().values()) == {32}, 20, "every charger has 32 A")
        renewed, frozen, _ = cluster.get_nodes("gateway")
        if not IS_CONTROL:
            nodes_directory = Path(renewed["command"][renewed["command"].index("--credentials") + 1]).parents[1]
            subprocess.run([build_binary(), "init", "renew", renewed["name"], "--output-dir", nodes_directory], check=True, stdout=subprocess.DEVNULL)
        time.sleep(3)
        os.kill(renewed["pid"], signal.SIGTERM)
        wait_until(lambda: not Path(f"/proc/{renewed['pid']}").exists(), 20, "gateway-1 has exited")
        cluster.restart_node(renewed)
        time.sleep(60)
        print("healthy before the freeze:", cluster.send_request("GET", "/v1/cluster")[1]["healthy"])

        os.kill(frozen["pid"], signal.SIGSTOP)
        try:
            cluster.put_rule("hot", {"tier": "safety", "scope": {"depot": "north"}, "charger_max_amps": CAP_AMPS})
            start_time, latencies = time.monotonic(), {}
            while len(latencies) < CHARGER_COUNT and time.monotonic() - start_time < 35:
                for charger_id, amps in cluster.get_active_amps().items():
                    if amps <= CAP_AMPS:
                        latencies.setdefault(charger_id, time.monotonic() - start_time)
                time.sleep(0.05)
        finally:
            os.kill(frozen["pid"], signal.SIGCONT)
    late_count = CHARGER_COUNT - sum(seconds <= 1 for seconds in latencies.values())
    print(f"expected every cut within 1 s; got {late_count} of {CHARGER_COUNT} later, and the last after {max(latencies.values()):.2f} s")
    return late_count > 0


run_in_network_namespace(check_renewal)
