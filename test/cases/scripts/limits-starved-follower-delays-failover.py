"""One follower runs for 3 ms of every 33, as under heavy steal, and the leader freezes. A safety cut must take under 1 s.

Each follower has that fault once. --control starves none.
"""

import signal
import threading
import time

from limits_network import IS_CONTROL, make_depot, require_until, run_case

RUN_SECONDS, STOP_SECONDS, MAX_CUT_SECONDS = 0.003, 0.03, 1


def starve_process(process, stop_event):
    while not IS_CONTROL and not stop_event.wait(RUN_SECONDS):
        process.send_signal(signal.SIGSTOP)
        time.sleep(STOP_SECONDS)
        process.send_signal(signal.SIGCONT)


def check_failovers(cluster):
    cluster.start_all()
    cut_seconds = []
    for index in range(2):
        require_until(lambda: cluster.call_api("GET", "/v1/cluster")[1].get("healthy"), 30, "the cluster is healthy")
        leader, stop_event = cluster.get_leader(), threading.Event()
        follower = [store for store in cluster.get_nodes("store") if store is not leader][index]
        thread = threading.Thread(target=starve_process, args=(follower.process, stop_event), daemon=True)
        thread.start()
        time.sleep(4)
        leader.process.send_signal(signal.SIGSTOP)
        cut_seconds.append(cluster.measure_safety_cut(f"north-{index}", 20)[1])
        leader.process.send_signal(signal.SIGCONT)
        stop_event.set()
        thread.join()
    return max(cut_seconds) < MAX_CUT_SECONDS, f"expected safety cuts within {MAX_CUT_SECONDS} s, actual {cut_seconds}"


run_case(check_failovers, [make_depot("north", 6)], is_relayed=False)
