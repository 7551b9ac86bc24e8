"""All controllers die, a safety cut is saved, and the store's leader is replaced. Two of the three controllers then start again.

The cut is in a depot of the third. It must not wait for the end of that controller's grace period of 3 s. --control keeps the leader.
"""

import time

from limits_network import IS_CONTROL, SetupError, make_depot, require_until, run_case, wait_until

MAX_CUT_SECONDS = 1.5


def check_cut(cluster):
    cluster.start_all()
    require_until(lambda: len(set(cluster.get_owners().values())) == 3, 30, "each controller owns a depot")
    time.sleep(4)
    *returning, lost = cluster.get_nodes("controller")
    charger_id = next(f"{depot_id}-0" for depot_id, owner in cluster.get_owners().items() if owner == lost.name)
    for node in cluster.get_nodes("controller"):
        node.process.kill()
    time.sleep(0.5)
    if (status := cluster.call_api("PUT", "/v1/rules/cut", {"tier": "safety", "scope": {"charger": charger_id}, "max_amps": 0}, "safety")[0]) != 200:
        raise SetupError(f"the cut got status {status}")
    if not IS_CONTROL:
        cluster.kill_nodes([cluster.get_leader()])
        require_until(cluster.get_leader, 10, "another store leads")
    time.sleep(1)
    cluster.start_nodes(returning)
    seconds = wait_until(lambda: cluster.get_amps(charger_id) == 0, 10, 0.02)
    return seconds <= MAX_CUT_SECONDS, f"seconds from the controllers' start until the cut: expected at most {MAX_CUT_SECONDS}, actual {seconds}"


run_case(check_cut, [make_depot(f"d{index}", 12) for index in range(6)], is_relayed=False)
