"""Gives each depot's site node another fault while vehicles and caps change, and checks samples of the chargers' own limits.

Usage: SCRIPT [stores]. With stores, the store's majority is lost too, and central nodes are killed.
It needs a private network namespace and nftables. Each check must also fail on a record with a planted error.
"""

import copy
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import defaultdict
from datetime import datetime, timezone
from pathlib import Path

from harness import run_threads, start_cluster, wait_until

RATING_AMPS = {"root": 200, "p0": 128, "p1": 128}
OFFLINE_AMPS = {"root": 120, "p1": 50}
CHARGER_COUNT, NATIVE_COUNT, LEASE_SECONDS, SETTLE_SECONDS, MIN_AMPS = 12, 8, 30, 2, 6
FAULT_END_SECONDS, CHURN_END_SECONDS, END_SECONDS = 65, 80, 110
MAX_ARRIVAL_SECONDS = 10
LOSES_STORES = "stores" in sys.argv[1:]
# Each step is a time in seconds and a method of Depot.
SCENARIOS = {
    "healthy": [],
    "cut": [(10, "cut_uplink"), (65, "repair_uplink")],
    "deaf": [(10, "cut_downlink"), (65, "repair_uplink")],
    "scheduled": [(5, "schedule_cap"), (10, "cut_uplink"), (65, "repair_uplink")],
    "flap": [(5, "cut_uplink"), (14, "repair_uplink"), (16, "cut_uplink"), (28, "repair_uplink"), (29, "cut_uplink"), (62, "repair_uplink")],
    "pause": [(10, "pause_site"), (55, "resume_site")],
    "pause-cut": [(8, "pause_site"), (9, "cut_uplink"), (30, "resume_site"), (65, "repair_uplink")],
    "crash": [(start + offset, step) for start in range(6, 60, 9) for offset, step in ((0, "kill_site"), (1, "start_site"))],
    "crash-cut": [(8, "cut_uplink"), (14, "kill_site"), (16, "start_site"), (65, "repair_uplink")],
    "term": [(start + offset, step) for start in range(6, 56, 16) for offset, step in ((0, "terminate_site"), (8, "start_site"))],
    "term-cut": [(8, "cut_uplink"), (14, "terminate_site"), (55, "repair_uplink"), (60, "start_site")],
    "toggle": [(start + offset, step) for start in range(6, 56, 16) for offset, step in ((0, "remove_site"), (8, "add_site"))],
    "remove-cut": [(8, "cut_uplink"), (12, "remove_site"), (60, "repair_uplink")],
    "second": [(6, "start_second_site"), (12, "cut_uplink"), (14, "start_second_site"), (60, "repair_uplink")],
}


def make_depot(depot_id):
    circuits = [{"id": name, "rating_amps": amps, **({} if name == "root" else {"parent": "root"}),
                 **({"offline_amps": OFFLINE_AMPS[name]} if name in OFFLINE_AMPS else {})} for name, amps in RATING_AMPS.items()]
    ocpp = {"protocol": "ocpp", "settle_seconds": SETTLE_SECONDS, "ocpp": {"trust": "leased", "lease_seconds": LEASE_SECONDS}}
    chargers = [{"id": f"{depot_id}-c{index}", "circuit": f"p{index % 2}", "max_amps": 32, "fallback_amps": 6 * (index % 3 == 0),
                 "min_pause_seconds": 0, "min_increase_interval_seconds": 0, **(ocpp if index >= NATIVE_COUNT else {})} for index in range(CHARGER_COUNT)]
    return {"id": depot_id, "site_node": True, "circuits": circuits, "chargers": chargers}


def get_time():
    return time.monotonic() - start_time


def sleep_until(seconds):
    time.sleep(max(0, seconds - get_time()))


def run_nft(command):
    subprocess.run(["nft", command], check=True)


def send_request(method, path, body=None):
    try:
        return cluster.send_request(method, path, body)
    except OSError as error:
        return 0, str(error)


class Depot:
    def __init__(self, depot_id):
        self.id, self.random = depot_id, random.Random(depot_id)
        self.site = next(node for node in cluster.get_nodes("site") if node["name"] == f"site-{depot_id}")
        self.address = self.site["command"][self.site["command"].index("--source-address") + 1]
        self.record = {"samples": [], "caps": [], "outages": [], "stays": [], "conditions": [], "sessions": []}
        run_nft(f"add chain inet faults d-{self.id} {{ type filter hook input priority 0; }}")

    def begin_outage(self):
        if not self.record["outages"] or self.record["outages"][-1][1] < END_SECONDS:
            self.record["outages"].append([get_time(), END_SECONDS])

    def cut_downlink(self):
        run_nft(f"add rule inet faults d-{self.id} ip daddr {self.address} drop")
        self.begin_outage()

    def cut_uplink(self):
        run_nft(f"add rule inet faults d-{self.id} ip saddr {self.address} drop")
        self.cut_downlink()

    def repair_uplink(self):
        self.record["outages"][-1][1] = get_time()
        run_nft(f"flush chain inet faults d-{self.id}")

    def pause_site(self):
        os.kill(self.site["pid"], signal.SIGSTOP)
        self.begin_outage()

    def resume_site(self):
        if self.id == "pause":
            self.record["outages"][-1][1] = get_time()
        os.kill(self.site["pid"], signal.SIGCONT)

    def kill_site(self):
        cluster.kill_node(self.site)

    def terminate_site(self):
        os.kill(self.site["pid"], signal.SIGTERM)

    def start_site(self):
        start_node(self.site)

    def start_second_site(self):
        """Starts a site with the same key, another lock directory and other ports, as on a spare machine."""
        command = list(self.site["command"])
        number = len(cluster.restarted)
        for flag, value in (("--listen", f"127.0.0.1:{3000 + number}"), ("--metrics-listen", f"127.0.0.1:{3100 + number}"), ("--source-address", "127.2.0.1"),
                            ("--ocpp-listen", f"127.0.0.1:{3200 + number}"), ("--lock-dir", f"{self.site['data_dir']}-{number}")):
            command[command.index(flag) + 1] = value
        start_node({**self.site, "command": command})

    def remove_site(self):
        print(self.id, "remove_site", send_request("PUT", f"/v1/depots/{self.id}?allow_loosening=true", {**make_depot(self.id), "site_node": False}))

    def add_site(self):
        print(self.id, "add_site", send_request("PUT", f"/v1/depots/{self.id}?allow_loosening=true", make_depot(self.id)))

    def schedule_cap(self):
        start, end = (datetime.fromtimestamp(time.time() - get_time() + seconds, timezone.utc).isoformat() for seconds in (45, 55))
        rule = {"tier": "utility", "scope": {"depot": self.id}, "max_amps": 80, "start_time": start, "end_time": end}
        cluster.put_rule("window", rule)
        self.record["caps"].append([45, 55, 80])

    def inject_faults(self):
        for seconds, step in SCENARIOS[self.id]:
            sleep_until(seconds)
            getattr(self, step)()

    def change_caps(self):
        """Records each cap from the status enforced until the next write is sent."""
        while get_time() < CHURN_END_SECONDS:
            amps, cap, deadline = self.random.randrange(80, 200), None, get_time() + self.random.uniform(3, 9)
            status, _ = send_request("PUT", f"/v1/rules/cap-{self.id}", {"tier": "safety", "scope": {"depot": self.id}, "max_amps": amps})
            while get_time() < deadline:
                if status == 200 and not cap:
                    code, body = send_request("GET", f"/v1/rules/cap-{self.id}/status")
                    if code == 200 and body["status"] == "enforced":
                        cap = [get_time(), END_SECONDS, amps]
                time.sleep(0.2)
            if cap:
                self.record["caps"].append([cap[0], get_time(), amps])

    def change_vehicles(self):
        stays, free_at = {}, defaultdict(float)
        while get_time() < CHURN_END_SECONDS or stays:
            index = self.random.randrange(CHARGER_COUNT)
            charger_id, stay = f"{self.id}-c{index}", stays.get(index)
            if stay and get_time() > stay["start"] + 14:
                cluster.patch_charger(charger_id, session_energy_wh=stay["energy_wh"])
                time.sleep(0.2)
                stay["end"] = free_at[index] = get_time()
                cluster.patch_charger(charger_id, demand_max_amps=0)
                self.record["stays"].append(stays.pop(index))
            elif not stay and free_at[index] + 1 < get_time() < CHURN_END_SECONDS:
                cluster.patch_charger(charger_id, demand_max_amps=32, session_energy_wh=0, vehicle_id=f"van-{self.random.getrandbits(32)}")
                # A simulated OCPP charger queues no transactions, so only the native ones get energy.
                stays[index] = {"index": index, "start": get_time(), "energy_wh": self.random.randrange(10, 60) * (index < NATIVE_COUNT)}
            time.sleep(0.4 if get_time() < CHURN_END_SECONDS else 0.05)


def start_node(node):
    with open(node["log_file"], "a") as log:
        cluster.restarted.append(subprocess.Popen(node["command"], stdout=log, stderr=log))
    node["pid"] = cluster.restarted[-1].pid


def sample_chargers():
    while get_time() < END_SECONDS:
        before, amps = get_time(), cluster.get_active_amps()
        for depot in depots:
            depot.record["samples"].append([before, get_time(), [amps[f"{depot.id}-c{index}"] for index in range(CHARGER_COUNT)]])
        time.sleep(0.03)


def sample_conditions():
    while get_time() < END_SECONDS:
        status, body = send_request("GET", "/v1/depots")
        for summary in body["depots"] if status == 200 else []:
            next(depot for depot in depots if depot.id == summary["id"]).record["conditions"].append([get_time(), summary["condition"], summary.get("owner")])
        time.sleep(1)


def fail_central_nodes():
    for seconds, nodes, down_seconds in ((3, cluster.get_nodes("store")[:1], 3), (20, cluster.get_nodes("store")[1:], 42),
                                         (68, cluster.get_nodes("controller")[:1] + cluster.get_nodes("gateway")[:1], 3)):
        sleep_until(seconds)
        for node in nodes:
            cluster.kill_node(node)
        if len(nodes) == 2 and nodes[0]["role"] == "store":
            store_outages.append([get_time(), get_time() + down_seconds])
        time.sleep(down_seconds)
        for node in nodes:
            start_node(node)


def check_limit(record, name, start, end, circuit, limit_amps):
    """A sample is not atomic, so an excess counts with each charger's lower value of two consecutive samples."""
    for previous, sample in zip(record["samples"], record["samples"][1:]):
        amps = [min(pair) for index, pair in enumerate(zip(previous[2], sample[2])) if circuit in ("root", f"p{index % 2}")]
        if start <= previous[0] and sample[1] <= end and sum(amps) > limit_amps:
            return [f"{name}: {circuit} has {amps} at {previous[0]:.1f} s, over {limit_amps} A, which holds from {start:.1f} s"]
    return []


def check_record(depot_id, record):
    failures = []
    for circuit, amps in RATING_AMPS.items():
        failures += check_limit(record, "rating", 0, END_SECONDS, circuit, amps)
    for start, end, amps in record["caps"]:
        failures += check_limit(record, "cap", start, end, "root", amps)
    for start, end in record["outages"] + store_outages:
        for circuit, amps in OFFLINE_AMPS.items():
            failures += check_limit(record, "offline", start + LEASE_SECONDS + 0.5, end, circuit, amps)
    for seconds, condition, _ in record["conditions"]:
        if not LOSES_STORES and condition != "offline" and any(start + 10 < seconds < end for start, end in record["outages"]):
            failures.append(f"status: {condition} at {seconds:.1f} s, in an outage")
            break
    if record["conditions"][-1][1] != "ok":
        failures.append(f"status: {record['conditions'][-1]} at the end")
    is_always_served = depot_id in ("healthy", "cut", "deaf", "scheduled", "flap", "second")
    for stay in record["stays"]:
        if is_always_served or stay["start"] > FAULT_END_SECONDS + 10:
            stops = [sample[0] for sample in record["samples"]
                     if stay["start"] + MAX_ARRIVAL_SECONDS < sample[0] and sample[1] < stay["end"] and sample[2][stay["index"]] < MIN_AMPS]
            # P8 lets a vehicle pause until the OCPP chargers have settled below a new safety cap.
            if len(stops) > 1 and stops[-1] - stops[0] > 2 * SETTLE_SECONDS:
                failures.append(f"service: c{stay['index']}, plugged at {stay['start']:.1f} s, has no current from {stops[0]:.1f} to {stops[-1]:.1f} s")
    depot_wh, expected_wh = record["energy"]["summary"]["energy_wh"], sum(stay["energy_wh"] for stay in record["stays"])
    if depot_wh != expected_wh:
        failures.append(f"energy: the depot has {depot_wh} Wh, expected {expected_wh}")
    # A charger that is cut off from its owner reports only its latest ended session.
    for index in range(NATIVE_COUNT if is_always_served else 0):
        expected = [stay["energy_wh"] for stay in record["stays"] if stay["index"] == index]
        sessions = sorted((session for session in record["sessions"] if session["charger"] == f"{depot_id}-c{index}" and session["energy_wh"]),
                          key=lambda session: session["start"])
        actual = [session["energy_wh"] for session in sessions]
        if actual != expected:
            failures.append(f"energy: c{index} has sessions of {actual} Wh, expected {expected}")
    return failures


def require_planted_errors_found(record):
    def set_amps(record, start, amps):
        for sample in record["samples"]:
            if start <= sample[0] <= start + 6:
                sample[2] = [amps] * CHARGER_COUNT

    plants = {
        "rating": lambda record: set_amps(record, 1, 17),
        "cap": lambda record: set_amps(record, record["caps"][0][0], record["caps"][0][2] // CHARGER_COUNT + 1),
        "offline": lambda record: set_amps(record, 50, 9),
        "service": lambda record: set_amps(record, record["stays"][0]["start"] + MAX_ARRIVAL_SECONDS + 1, 0),
        "status": lambda record: record["conditions"].append([END_SECONDS, "offline", None]),
        "energy": lambda record: record["sessions"].extend(record["sessions"]),
    }
    for name, plant in plants.items():
        altered = copy.deepcopy(record)
        plant(altered)
        if not any(failure.startswith(name) for failure in set(check_record("cut", altered)) - set(check_record("cut", record))):
            print(f"the check {name} misses its planted error")
            sys.exit(2)


with start_cluster([make_depot(depot_id) for depot_id in SCENARIOS], "--sites") as cluster:
    run_nft("add table inet faults")
    depots, store_outages = [Depot(depot_id) for depot_id in SCENARIOS], []
    wait_until(lambda: all(summary["condition"] == "ok" and summary["owner"].startswith("site-") for summary in send_request("GET", "/v1/depots")[1]["depots"])
               and max(cluster.get_active_amps().values()) < 32, 60, "each site owns its depot")
    # A simulated charger reports its connector and its register only once it has been given a vehicle_id. This starts no session.
    for charger_id in (f"{depot.id}-c{index}" for depot in depots for index in range(NATIVE_COUNT)):
        cluster.patch_charger(charger_id, demand_max_amps=0, vehicle_id="none")
    start_time = time.monotonic()
    targets = [sample_chargers, sample_conditions, *([fail_central_nodes] if LOSES_STORES else [])]
    threads = [threading.Thread(target=target) for target in targets + [method for depot in depots for method in (depot.inject_faults, depot.change_caps, depot.change_vehicles)]]
    with run_threads(threads):
        sleep_until(END_SECONDS)
    for depot in depots:
        depot.record["sessions"] = send_request("GET", f"/v1/sessions?depot={depot.id}&limit=500")[1]["sessions"]
        depot.record["energy"] = send_request("GET", f"/v1/depots/{depot.id}/energy")[1]
    if "RECORD_DIRECTORY" in os.environ:
        subprocess.run(["cp", "-r", Path(depots[0].site["log_file"]).parent, os.environ["RECORD_DIRECTORY"]], check=True)
        Path(os.environ["RECORD_DIRECTORY"], "record.json").write_text(json.dumps({depot.id: depot.record for depot in depots}))
failures = [f"{depot.id}: {failure}" for depot in depots for failure in check_record(depot.id, depot.record)]
for failure in failures:
    print(failure)
require_planted_errors_found(depots[1].record)
print(*(f"{sum(len(depot.record[kind]) for depot in depots)} {kind}," for kind in ("samples", "caps", "stays")), f"{len(failures)} failures")
sys.exit(bool(failures))
