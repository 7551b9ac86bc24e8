"""Helpers for the cases about outages and overload. They use the cluster of limits_network without its packet relay."""

import collections
import contextlib
import json
import os
import subprocess
import threading
import time

from limits_network import log_message, require_until, run_command


def start_peak_load(cluster, scale, rate, duration_seconds):
    """Start the peak workload on a cluster that has further depots beside those of make_benchmark_depots. Return once it sends rules."""
    trace_directory, log_path = cluster.directory / "trace", cluster.directory / "load.log"
    run_command(cluster.binary, "bench", "--scale", scale, "--rate", rate, "--duration", f"{int(duration_seconds)}s", "--warm-up", "0s", "--write-trace", trace_directory, "--no-run")
    (trace_directory / "topology.json").write_text(json.dumps({"depots": cluster.depots}))
    command = [cluster.binary, "bench", "--trace", trace_directory, "--token-file", cluster.token_file, "--no-verify", "--history-dir", cluster.directory / "history",
               "--api-url", "http://" + cluster.get_nodes("api")[0].local_address, "--sim-url", "http://" + cluster.get_nodes("sim")[0].local_address]
    with open(log_path, "wb") as log_file:
        cluster.processes.append(subprocess.Popen([*map(str, command)], stdout=log_file, stderr=log_file))
    require_until(lambda: "running " in log_path.read_text(), 60, "the load starts")


def plug_vehicles(cluster, depots):
    """Return the ids of the chargers, which alternate between the depots."""
    charger_ids = [charger["id"] for chargers in zip(*(depot["chargers"] for depot in depots)) for charger in chargers]
    cluster.call_simulator("POST", "/v1/chargers:batch", {"chargers": [{"id": key, "demand_max_amps": 32} for key in charger_ids]})
    require_until(lambda: all(cluster.get_amps(key) > 6 for key in charger_ids), 30, "the probed chargers are above their fallbacks")
    return charger_ids


def start_partition(first_nodes, second_nodes):
    """Discard all packets between the two lists of nodes, without an ICMP error."""
    first, second = ("{" + ",".join(node.host for node in nodes) + "}" for nodes in (first_nodes, second_nodes))
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""table ip outage {{ chain input {{
        type filter hook input priority 0
        ip saddr {first} ip daddr {second} drop
        ip saddr {second} ip daddr {first} drop
    }}\n}}\n""")


def end_partition():
    run_command("nft", "delete table ip outage")


def pin_process(process_id, cpus):
    run_command("taskset", "-apc", ",".join(map(str, cpus)), process_id)


def list_cpus():
    return sorted(os.sched_getaffinity(0))


def count_moved_chargers(cluster, earlier_owners):
    owners = cluster.get_owners()
    log_message("depots by owner:", dict(collections.Counter(owners.values())))
    return sum(len(depot["chargers"]) for depot in cluster.depots if owners[depot["id"]] != earlier_owners[depot["id"]])


class ChangeProbe:
    """Caps the next charger at 0 A every interval_seconds with one request of tier, and measures the time until the charger follows."""

    def __init__(self, cluster, charger_ids, tier, interval_seconds, timeout_seconds=10):
        self.cluster, self.tier, self.timeout_seconds = cluster, tier, timeout_seconds
        self.start_time, self.results, self.threads, self.stop_event = time.monotonic(), [], [], threading.Event()
        self.loop = threading.Thread(target=self._start_changes, args=(charger_ids, interval_seconds), daemon=True)
        self.loop.start()

    def _start_changes(self, charger_ids, interval_seconds):
        for charger_id in charger_ids:
            self.threads.append(threading.Thread(target=self._measure_change, args=(charger_id,), daemon=True))
            self.threads[-1].start()
            if self.stop_event.wait(interval_seconds):
                return

    def _measure_change(self, charger_id):
        start_time, rule = time.monotonic(), {"tier": self.tier, "scope": {"charger": charger_id}, "max_amps": 0}
        status = self.cluster.call_api("PUT", f"/v1/rules/probe-{self.tier}-{charger_id}", rule, self.tier)[0]
        while status == 200 and self.cluster.get_amps(charger_id) > 0 and time.monotonic() - start_time < self.timeout_seconds:
            time.sleep(0.02 + (time.monotonic() - start_time) / 20)
        self.results.append((round(start_time - self.start_time, 1), status, round(time.monotonic() - start_time, 2)))

    def stop(self):
        """Return (start offset in seconds, HTTP status, duration in seconds) of each change."""
        self.stop_event.set()
        self.loop.join()
        for thread in self.threads:
            thread.join()
        log_message(len(self.results), self.tier, "changes; those that failed or took 0.2 s:", *(result for result in sorted(self.results) if result[1] != 200 or result[2] >= 0.2))
        return sorted(self.results)


def get_recovery_seconds(results):
    """Return the start offset of the last change of ChangeProbe.stop that failed or took over 1 s, or 0."""
    return max((offset for offset, status, seconds in results if status != 200 or seconds > 1), default=0)


@contextlib.contextmanager
def occupy_cpu(cpu, process_count):
    """Run process_count busy loops on cpu until the block ends."""
    loops = [subprocess.Popen(["taskset", "-c", str(cpu), "sh", "-c", "while :; do :; done"]) for _ in range(process_count)]
    try:
        yield
    finally:
        for loop in loops:
            loop.kill()
        for loop in loops:
            loop.wait()
