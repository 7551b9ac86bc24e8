"""A restore of the newest backup has its billing messages, also if an older backup was first restored into the same directories and never started.

All data directories are lost. With --control the first restore is left out.
"""

import shutil
import time

from operator_billing import build_member_flags, enable_ocpp, kill_stores, list_pending_id_tags, run_recovery, run_transaction, wait_until_healthy
from store_support import IS_CONTROL, run_scenario
from tools_support import run_cli


def check_second_restore(cluster):
    wait_until_healthy(cluster)
    station, = enable_ocpp(cluster, ["a"])
    older_path, newer_path = cluster.directory / "older.backup", cluster.directory / "newer.backup"
    run_transaction(station, "OLDER")
    run_cli(cluster, "cluster", "backup", older_path)
    time.sleep(3)
    run_transaction(station, "NEWER")
    cluster.create_token("newer", "viewer")
    run_cli(cluster, "cluster", "backup", newer_path)
    kill_stores(cluster)
    for node in cluster.stores:
        shutil.rmtree(cluster.get_data_directory(node))
        cluster.clear_runtime_directory(node)
    if not IS_CONTROL:
        run_cli(cluster, "cluster", "restore", older_path, "--confirm-stopped", *build_member_flags(cluster))
    print(run_recovery(cluster, "restore", newer_path, *build_member_flags(cluster)))
    id_tags = list_pending_id_tags(cluster)
    print(f"expected the billing messages of the restored backup, ['NEWER', 'OLDER']; actual {id_tags}")
    return id_tags != ["NEWER", "OLDER"]


run_scenario(check_second_restore, api_count=1, controller_count=1, gateway_count=1)
