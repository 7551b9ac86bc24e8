"""P7: a gateway restarts, and the next one freezes while the chargers still defer their new connections. Only one is down at a time.

Each safety cut must take at most 1 s. Argument: the number of gateways (3).
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from limits_network import SetupError, log_message, make_depot, require_until, run_case, send_request

GATEWAY_COUNT = int(sys.argv[1]) if len(sys.argv) > 1 else 3


def check_cuts(cluster):
    def list_chargers():
        return cluster.call_simulator("GET", "/v1/chargers")["chargers"]

    cluster.start_all()
    require_until(lambda: all(charger.get("standby_gateway") for charger in list_chargers()), 30, "each charger has a standby session")
    time.sleep(3)
    first, second = cluster.get_nodes("gateway")[:2]
    cluster.kill_nodes([first])
    cluster.start_nodes([first])
    require_until(lambda: send_request(first.metrics_address, "GET", "/readyz")[0] == 200, 10, "the first gateway is ready")
    time.sleep(1)
    charger_ids = [charger["id"] for charger in list_chargers() if not charger.get("gateway") and charger.get("standby_gateway") == second.address][:8]
    if not charger_ids:
        raise SetupError("no charger has only a session at the second gateway")
    second.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(len(charger_ids)) as executor:
        durations = [seconds for _, seconds in executor.map(lambda charger_id: cluster.measure_safety_cut(charger_id, 20), charger_ids)]
    log_message("seconds of each cut:", durations)
    return max(durations) <= 1, f"seconds of the slowest cut: expected at most 1, actual {max(durations)}"


run_case(check_cuts, [make_depot(f"d{index}", 30) for index in range(6)], zones={"gateway": (1, 2, 3)[:GATEWAY_COUNT]}, is_relayed=False)
