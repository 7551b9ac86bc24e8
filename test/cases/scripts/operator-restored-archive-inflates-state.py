"""The stores that are restored from an archive need about as much memory as those of the lost cluster, whose state has 10,000 rules.

The archive has 220 MiB of log, which is less than makes a new base due. With --control a backup of the same moment is restored.
"""

import os
import re
import shutil
import subprocess
import time
from pathlib import Path

from operator_billing import build_member_flags, kill_stores, run_recovery
from store_disks import wait_until_healthy
from store_support import IS_CONTROL, make_depot, run_scenario, wait_until
from tools_support import run_cli

ARCHIVE_BYTES, MAX_PEAK_MIB = 220 << 20, 1536


def read_peak_mib(cluster):
    return max(int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) >> 10 for node in cluster.stores)


def check_restored_size(cluster):
    wait_until_healthy(cluster)
    cluster.call_api("PUT", "/v1/topology", {"depots": [make_depot(f"depot-{index}", 100) for index in range(100)]})
    archive_path, backup_path = cluster.directory / "archive", cluster.directory / "latest.backup"
    archiver = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", cluster.binary, "cluster", "backup", "--follow", archive_path],
                                env={**os.environ, "AMPGRANT_TOKEN": cluster.token, "AMPGRANT_API_URL": f"http://{cluster.apis[0].address}"})
    wait_until(lambda: list(archive_path.glob("*.backup")), 30, "the first base")
    batch_index = 0
    while sum(path.stat().st_size for path in archive_path.glob("*.log")) < ARCHIVE_BYTES:
        batch_index += 1
        rules = [{"id": f"cap-{batch_index % 4}-{index}", "tier": ("operator", "utility")[index % 2], "scope": {"charger": f"depot-{index % 100}-{index // 100}"},
                  "charger_max_amps": 10 + batch_index % 7, "reason": "r" * 1000} for index in range(2500)]
        cluster.call_api("POST", "/v1/rules:batch", {"put": rules})
        time.sleep(0.4)
    time.sleep(4)
    run_cli(cluster, "cluster", "backup", backup_path)
    archiver.terminate()
    if len(list(archive_path.glob("*.backup"))) != 1:
        raise RuntimeError("the archiver has taken a second base")
    earlier_peak_mib = read_peak_mib(cluster)
    kill_stores(cluster)
    for node in cluster.stores:
        shutil.rmtree(cluster.get_data_directory(node))
        cluster.clear_runtime_directory(node)
    start_time = time.time()
    run_recovery(cluster, "restore", backup_path if IS_CONTROL else archive_path, *build_member_flags(cluster))
    restore_seconds = time.time() - start_time
    time.sleep(5)
    snapshot_mib = max(path.stat().st_size for path in (cluster.get_data_directory(cluster.stores[0]) / "raft").rglob("snapshot")) >> 20
    peak_mib = read_peak_mib(cluster)
    print(f"expected a peak under {MAX_PEAK_MIB} MiB in each restored store; actual {peak_mib} MiB, and {earlier_peak_mib} MiB before the loss. "
          f"The snapshot has {snapshot_mib} MiB, and the restore took {restore_seconds:.0f} s")
    return peak_mib >= MAX_PEAK_MIB


run_scenario(check_restored_size, api_count=1)
