"""A site's spool is on a disk whose syncs hang, and then on a full one. Cuts, renewals and energy records must go on.

It needs strace and a private mount namespace.
"""

import os
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from harness import make_two_van_depot, start_cluster, wait_until

CUT_TIMEOUT_SECONDS, OBSERVATION_SECONDS = 1, 35
DISK_PATH = Path("/dev/shm/spool")


def read_unsaved_count():
    lines = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(site["metrics_url"]).read().decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith("ampgrant_site_spool_unsaved_reports "))


def hang_syncs():
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=600s", "-p", str(site["pid"])])
    return lambda: (tracer.kill(), tracer.wait())


def fill_disk():
    filler = DISK_PATH / "filler"
    subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=1M"], stderr=subprocess.DEVNULL)
    return filler.unlink


def charge_vehicle(energy_wh):
    cluster.patch_charger("b", demand_max_amps=32, session_energy_wh=0)
    time.sleep(0.5)
    cluster.patch_charger("b", demand_max_amps=0, session_energy_wh=energy_wh)
    expected_wh.append(energy_wh)


def list_finished_wh():
    return [session["energy_wh"] for session in cluster.send_request("GET", "/v1/sessions?charger=b&ended=true")[1]["sessions"]]


def signal_stores(signal_name):
    subprocess.run(["kill", signal_name, *(str(store["pid"]) for store in cluster.get_nodes("store"))], check=True)


def check_fault(start_fault, highest_amps):
    end_fault = start_fault()
    charge_vehicle(1000 * (len(expected_wh) + 1))
    wait_until(lambda: list_finished_wh() == expected_wh, 20, "the session in the store")
    slowest_seconds = 0
    for amps in range(highest_amps, highest_amps - 8, -1):
        cluster.put_rule("cap", {"tier": "safety", "scope": {"depot": "north"}, "max_amps": amps})
        slowest_seconds = max(slowest_seconds, wait_until(lambda: cluster.get_active_amps()["a"] <= amps, 30, "a cut"))
    signal_stores("-STOP")
    charge_vehicle(1000 * (len(expected_wh) + 1))
    lowest_amps, deadline = 32, time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        lowest_amps = min(lowest_amps, cluster.get_active_amps()["a"])
        time.sleep(0.1)
    unsaved_count = read_unsaved_count()
    end_fault()
    wait_until(lambda: read_unsaved_count() == 0, 20, "the repaired disk")
    signal_stores("-CONT")
    wait_until(lambda: cluster.send_request("GET", "/v1/sessions")[0] == 200 and list_finished_wh() == expected_wh, 60, "the session of the outage")
    print(f"{start_fault.__name__}: slowest cut {slowest_seconds:.3f} s, lowest limit {lowest_amps} A, {unsaved_count:.0f} reports only in memory")
    if unsaved_count == 0:
        print("the disk has not failed")
        sys.exit(2)
    return slowest_seconds <= CUT_TIMEOUT_SECONDS and lowest_amps > 6


with start_cluster([{**make_two_van_depot(), "site_node": True, "offline_percent": 100}], "--sites") as cluster:
    site, expected_wh = cluster.get_nodes("site")[0], []
    cluster.kill_node(site)
    subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "-o", "size=160m", "tmpfs", DISK_PATH], check=True)
    # The site creates this directory with its first write.
    shutil.rmtree(Path(site["data_dir"], "spool"), ignore_errors=True)
    Path(site["data_dir"], "spool").symlink_to(DISK_PATH)
    cluster.restart_node(site)
    cluster.patch_charger("a", demand_max_amps=32)
    wait_until(lambda: cluster.get_active_amps()["a"] > 20, 60, "the restarted site")
    results = [check_fault(hang_syncs, 31), check_fault(fill_disk, 23)]
sys.exit(not all(results))
