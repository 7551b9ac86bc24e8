"""Writes rules singly, pipelined, chunked and in bulk while api and store nodes are killed, and reads each acknowledged write back.

Each write is repeated with its key until its outcome is known. OLD_AMPGRANT_BINARY, if set, writes the first half.
"""

import http.client
import json
import os
import random
import signal
import socket
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

from harness import build_binary, make_two_van_depot, run_dev, run_threads, wait_until

PHASE_SECONDS, RULES_PER_WRITER = 40, 20
STYLES = ("single", "single", "split", "pipelined", "chunked", "bulk")
rules, failures, counts, versions = {}, [], Counter(), Counter()


class Writer:
    """Owns its rules, so it knows the only right result of each write."""

    def __init__(self, cluster, index, style, phase):
        self.cluster, self.index, self.style, self.random, self.connection = cluster, index, style, random.Random(f"{phase}-{index}"), None
        self.tier = "safety" if index % 5 == 0 else "operator"

    def make_write(self, rule_id):
        write = {"id": rule_id, "idempotency_key": f"{self.random.getrandbits(64):x}", "call_time": time.time_ns() // 1000}
        current, status = rules.get(rule_id), 200
        if current and self.random.random() < 0.25:
            write["delete"] = True
        else:
            write["rule"] = {"tier": self.tier, "scope": {"charger": "a"}, "max_amps": self.random.randrange(6, 1000)}
        if current and self.random.random() < 0.5:
            is_stale = self.random.random() < 0.2
            write["if_version"], status = current[0] - is_stale, 412 if is_stale else 200
        return write, status

    def encode_request(self, method, path, headers, content):
        body = b"" if content is None else json.dumps(content).encode()
        if self.style == "chunked" and body:
            headers["Transfer-Encoding"], body = "chunked", b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)
        else:
            headers["Content-Length"] = len(body)
        headers.update({"Host": "localhost", "Authorization": "Bearer " + self.cluster.description["tokens"][self.tier]})
        return (f"{method} {path} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers.items()) + "\r\n").encode() + body

    def encode_write(self, write):
        headers = {"Idempotency-Key": write["idempotency_key"], "Ampgrant-Call-Time": write["call_time"]}
        if "if_version" in write:
            headers["If-Match"] = f'"{write["if_version"]}"'
        return self.encode_request("PUT" if "rule" in write else "DELETE", f"/v1/rules/{write['id']}", headers, write.get("rule"))

    def read_response(self):
        line = self.reader.readline()
        if not line:
            raise ConnectionError("end of stream")
        return int(line.split()[1]), json.loads(self.reader.read(int(http.client.parse_headers(self.reader)["Content-Length"])))

    def send_writes(self, writes, is_bulk):
        """Returns the status and the version of each write."""
        if not self.connection:
            host, port = self.random.choice(self.cluster.get_nodes("api"))["address"].split(":")
            self.connection = socket.create_connection((host, int(port)), 10)
            self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.reader = self.connection.makefile("rb")
        if is_bulk:
            self.connection.sendall(self.encode_request("POST", "/v1/rules:bulk", {}, writes))
            status, body = self.read_response()
            return [(result.get("problem", {}).get("status", status), result.get("version")) for result in body.get("results", [{}] * len(writes))]
        for data in map(self.encode_write, writes):
            if self.style == "split":
                offset = self.random.randrange(len(data))
                self.connection.sendall(data[:offset])
                time.sleep(self.random.uniform(0.045, 0.055))
                data = data[offset:]
            self.connection.sendall(data)
        return [(status, body.get("version")) for status, body in (self.read_response() for _ in writes)]

    def resolve_writes(self, writes, is_bulk):
        for _ in range(600):
            try:
                results = self.send_writes(writes, is_bulk)
                if all(status not in (429, 503, 504) for status, _ in results):
                    return results
            except OSError:
                self.connection = None
            counts["retries"] += 1
            time.sleep(0.1)
        raise TimeoutError(f"no outcome of {writes}")

    def write_rules(self, deadline):
        while time.monotonic() < deadline:
            indexes = self.random.sample(range(RULES_PER_WRITER), 8 if self.style in ("pipelined", "bulk") else 1)
            writes, expected_statuses = zip(*(self.make_write(f"w{self.index}-{index}") for index in indexes))
            results = self.resolve_writes(writes, self.style == "bulk")
            # A repetition of a bulk request's writes is sent singly.
            if self.random.random() < 0.2 and (repeated := self.resolve_writes(writes, False)) != results:
                failures.append(f"{writes} got {results}, and {repeated} when repeated")
            for write, expected_status, (status, version) in zip(writes, expected_statuses, results):
                counts[self.style] += 1
                if status != expected_status or status == 200 and version <= rules.get(write["id"], (0,))[0]:
                    failures.append(f"{write} got {status} and version {version}, expected {expected_status}")
                if status == 200:
                    versions[version] += 1
                    rules[write["id"]] = (version, write["rule"]["max_amps"]) if "rule" in write else None
                    if not rules[write["id"]]:
                        del rules[write["id"]]
            time.sleep(0.01)


def read_pages(cluster, path, field):
    after = ""
    while True:
        wait_until(lambda: cluster.send_request("GET", "/v1/rules?limit=1")[0] == 200, 60, "a read")
        page = cluster.send_request("GET", f"{path}?limit=1000{after}")[1]
        yield from page[field]
        if not page.get("has_more", page.get("next_after")):
            return
        after = f"&after={page['next_after']}"


def check_stored_state(cluster, expected_rules, expected_versions):
    stored = {rule["id"]: (rule["version"], rule["max_amps"]) for rule in read_pages(cluster, "/v1/rules", "rules")}
    audited = Counter(entry["version"] for entry in read_pages(cluster, "/v1/audit:export", "entries") if "rule" in entry or "previous_rule" in entry)
    differences = {"rules": set(stored.items()) ^ set(expected_rules.items()), "audit entries": set(audited.items()) ^ set(expected_versions.items())}
    return [f"{len(items)} {name} differ, such as {sorted(items)[:5]}" for name, items in differences.items() if items]


def run_phase(binary, directory, phase):
    with run_dev(binary, Path(directory, "data"), "--topology", f"{directory}/topology.json", "--apis", "2") as cluster:
        failures.extend(check_stored_state(cluster, rules, versions))
        deadline, styles = time.monotonic() + PHASE_SECONDS, [style for style in STYLES if style != "bulk" or binary == build_binary()]
        threads = [threading.Thread(target=Writer(cluster, index, styles[index % len(styles)], phase).write_rules, args=(deadline,)) for index in range(18)]
        with run_threads(threads):
            nodes = cluster.get_nodes("store") + cluster.get_nodes("api")
            while time.monotonic() < deadline:
                time.sleep(2)
                nodes.append(node := nodes.pop(0))
                counts["faults"] += 1
                if counts["faults"] % 3 == 0:
                    os.kill(node["pid"], signal.SIGSTOP)
                    time.sleep(2)
                    os.kill(node["pid"], signal.SIGCONT)
                else:
                    cluster.kill_node(node)
                    cluster.restart_node(node)
        time.sleep(3)
        failures.extend(check_stored_state(cluster, rules, versions))
        if len(check_stored_state(cluster, {**rules, "planted": (1, 6)}, versions + Counter([max(versions)]))) != 2:
            print("a check misses its planted error")
            sys.exit(2)


with tempfile.TemporaryDirectory() as directory:
    Path(directory, "topology.json").write_text(json.dumps({"depots": [make_two_van_depot()]}))
    for phase, binary in enumerate((os.environ.get("OLD_AMPGRANT_BINARY", build_binary()), build_binary())):
        run_phase(binary, directory, phase)
print(*failures[:20], f"{dict(counts)}, {len(failures)} failures", sep="\n")
sys.exit(bool(failures))
