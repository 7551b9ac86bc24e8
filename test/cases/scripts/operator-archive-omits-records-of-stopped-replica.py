"""A restore of an archive whose lag reads under 2 s has every billing message that was answered before the time that it prints.

The file system of the control leader has 200 MiB free, so that member stops its record store, and the other two serve it.
Then all stores are lost, and the archive is restored. With --control the disk of a follower is filled instead.
"""

import os
import re
import subprocess
import time
from datetime import datetime

from operator_billing import (build_member_flags, enable_ocpp, get_record_leader, kill_stores, limit_free_space, list_pending_id_tags,
                              move_data_to_tmpfs, read_metric, run_recovery, run_transaction, wait_until_healthy)
from store_support import IS_CONTROL, run_scenario, wait_until

ARCHIVER_PORT, REMAINING_BYTES = 24060, 200 << 20


def check_archive(cluster):
    wait_until_healthy(cluster)
    move_data_to_tmpfs(cluster)
    station, = enable_ocpp(cluster, ["a"])
    archive = cluster.directory / "archive"
    archiver = subprocess.Popen([cluster.binary, "cluster", "backup", "--follow", archive, "--metrics-listen", f"127.0.0.1:{ARCHIVER_PORT}"],
                                env={**os.environ, "AMPGRANT_TOKEN": cluster.token, "AMPGRANT_API_URL": f"http://{cluster.apis[0].address}"})
    try:
        wait_until(lambda: list(archive.glob("*.backup")), 30, "the first base")
        run_transaction(station, "BEFORE")
        leader = cluster.get_store_leader()
        affected = next(node for node in cluster.stores if node is not leader) if IS_CONTROL else leader
        limit_free_space(cluster.get_data_directory(affected), REMAINING_BYTES)
        time.sleep(5)
        if get_record_leader(cluster) is affected:
            raise RuntimeError(f"expected {affected.name} not to lead the record store")
        id_tags = [f"DRIVER-{index}" for index in range(5)]
        for id_tag in id_tags:
            run_transaction(station, id_tag)
        answered_at, expected_tags = time.time(), ["BEFORE", *id_tags]
        if list_pending_id_tags(cluster) != expected_tags:
            raise RuntimeError("the outbox lacks a message before the restore")
        time.sleep(10)
        cluster.call_api("PUT", "/v1/rules/last", {"tier": "safety", "scope": {"depot": "north"}, "max_amps": 100})
        time.sleep(1)
        lag_seconds = read_metric("127.0.0.1", ARCHIVER_PORT, "ampgrant_archive_lag_seconds")
    finally:
        kill_stores(cluster)
        archiver.kill()
        for node in cluster.stores:
            subprocess.run(["umount", cluster.get_data_directory(node)], check=True)
    output = run_recovery(cluster, "restore", archive, *build_member_flags(cluster))
    print(output)
    loss_start = datetime.fromisoformat(re.search(r"acknowledged from (\S+) on", output)[1]).timestamp()
    actual_tags = list_pending_id_tags(cluster)
    print(f"the lag read {lag_seconds:.2f} s, and the printed start of the loss is {loss_start - answered_at:+.0f} s from the last answer; "
          f"expected the transactions {expected_tags}, actual {actual_tags}")
    return actual_tags != expected_tags and (lag_seconds < 10 or loss_start > answered_at)


run_scenario(check_archive, api_count=1, controller_count=1, gateway_count=1)
