"""The documented undo of a recovery keeps the billing messages that were answered in the meantime, or warns of their loss.

With --control the second override runs without putting the archived state back.
"""

import time

from operator_billing import enable_ocpp, kill_stores, list_pending_id_tags, run_recovery, run_transaction, wait_until_healthy
from store_support import IS_CONTROL, run_scenario


def check_undo(cluster):
    wait_until_healthy(cluster)
    station, = enable_ocpp(cluster, ["a"])
    run_transaction(station, "BEFORE")
    directories = [cluster.get_data_directory(node) for node in cluster.stores]
    kill_stores(cluster)
    run_recovery(cluster, "override", *directories)
    time.sleep(8)
    run_transaction(station, "AFTER")
    if list_pending_id_tags(cluster) != ["AFTER", "BEFORE"]:
        raise RuntimeError(f"before the undo, the outbox has {list_pending_id_tags(cluster)}")
    kill_stores(cluster)
    for directory in [] if IS_CONTROL else directories:
        (directory / "raft").rename(directory.with_name("undone-raft"))
        next(directory.glob("archive-*")).rename(directory / "raft")
    output = run_recovery(cluster, "override", *directories)
    id_tags = list_pending_id_tags(cluster)
    print(f"expected ['AFTER', 'BEFORE'] or a warning; actual {id_tags}, warned: {'Warning' in output}, "
          f"claims every write: {'It holds every acknowledged write.' in output}")
    return "AFTER" not in id_tags and "Warning" not in output


run_scenario(check_undo, api_count=1, controller_count=1, gateway_count=1)
