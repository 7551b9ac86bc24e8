"""The record store's leader follows in the control group, and its control log takes 2 s for each fsync. A new admin token then reads GET /v1/billing.

That must get 200 or 503. In the control, the disk is not slow.
"""

import signal
import subprocess
import time

from store_disks import find_record_leader, wait_until_healthy
from store_support import IS_CONTROL, run_scenario, wait_until


def separate_leaders(cluster):
    for _ in range(20):
        wait_until_healthy(cluster)
        control_leader, record_leader = cluster.get_store_leader(), find_record_leader(cluster)
        if control_leader is not record_leader:
            return control_leader, record_leader
        control_leader.process.send_signal(signal.SIGSTOP)
        time.sleep(0.42)
        control_leader.process.send_signal(signal.SIGCONT)
        time.sleep(3)
    raise TimeoutError("the leaders are the same")


def run_test(cluster):
    record_leader = separate_leaders(cluster)[1]
    wait_until(lambda: cluster.send_request("GET", "/v1/billing")[0] == 200, 20, "the record store answers")
    paths = [argument for path in (cluster.get_data_directory(record_leader) / "raft").rglob("*.wal") for argument in ("-P", path)]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(record_leader.process.pid), *paths, "-e", "trace=fdatasync,fsync",
                               "-e", f"inject=fdatasync,fsync:delay_enter={'1us' if IS_CONTROL else '2s'}"])
    time.sleep(1)
    responses = [cluster.send_request("GET", "/v1/billing", token=cluster.create_token(f"new-{index}", "admin")) for index in range(3)]
    tracer.terminate()
    statuses = [status for status, _ in responses]
    print(f"expected 200 or 503 for each new token, actual {statuses}: {responses[0][1].get('detail')}")
    return not set(statuses) <= {200, 503}


run_scenario(run_test, api_count=1, controller_count=1)
