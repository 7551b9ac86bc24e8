"""OCPP chargers of both versions queue their transactions and repeat each message until it is answered, while sites and central nodes fail.

Every session must then be listed once, with its exact energy. It needs a private network namespace and nftables.
At the last chargers of each depot, only the statuses show that the vehicle has changed.
"""

import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import deque
from datetime import datetime, timezone
from pathlib import Path

from harness import build_binary, run_threads, start_cluster
from ocpp_harness import WebSocket, make_charger, start_thread

CHARGERS_PER_DEPOT, CHARGING_SECONDS, DRAIN_TIMEOUT_SECONDS, REPLY_TIMEOUT_SECONDS = 12, 75, 90, 20
FIRST_SHARED_TAG_INDEX = 8
DEPOT_IDS = ("central", "cut", "crash", "crash-cut", "pause", "term")


def get_timestamp():
    return datetime.now(timezone.utc).isoformat(timespec="milliseconds")


class Charger:
    def __init__(self, charger_id, password, ports, is_version_16, shares_tag):
        self.id, self.password, self.ports, self.is_version_16 = charger_id, password, ports, is_version_16
        self.shares_tag, self.stop_reason = shares_tag, "Local" if shares_tag else "EVDisconnected"
        self.queue, self.sessions_wh, self.random, self.transaction_id, self.is_connected = deque(), [], random.Random(charger_id), 0, False

    def queue_event(self, event, register_wh, sequence):
        timestamp = get_timestamp()
        if not self.is_version_16:
            context = {"Started": "Transaction.Begin", "Updated": "Sample.Periodic", "Ended": "Transaction.End"}[event]
            self.queue.append(("TransactionEvent", {
                "eventType": event, "timestamp": timestamp, "triggerReason": "Authorized", "seqNo": sequence, "evse": {"id": 1, "connectorId": 1},
                "offline": not self.is_connected, "transactionInfo": {"transactionId": f"t{len(self.sessions_wh)}", **({"stoppedReason": self.stop_reason} if event == "Ended" else {})},
                "meterValue": [{"timestamp": timestamp, "sampledValue": [{"value": register_wh, "context": context}]}]}))
        elif event == "Started":
            id_tag = "tag" if self.shares_tag else f"tag-{len(self.sessions_wh)}"
            self.queue.append(("StartTransaction", {"connectorId": 1, "idTag": id_tag, "meterStart": register_wh, "timestamp": timestamp}))
        elif event == "Updated":
            self.queue.append(("MeterValues", {"connectorId": 1, "transactionId": None, "meterValue": [{"timestamp": timestamp, "sampledValue": [{"value": str(register_wh)}]}]}))
        else:
            self.queue.append(("StopTransaction", {"transactionId": None, "meterStop": register_wh, "timestamp": timestamp}))

    def queue_status(self, is_plugged):
        fields = ({"errorCode": "NoError", "status": "Charging" if is_plugged else "Available"} if self.is_version_16 else
                  {"evseId": 1, "connectorStatus": "Occupied" if is_plugged else "Available"})
        self.queue.append(("StatusNotification", {"connectorId": 1, "timestamp": get_timestamp(), **fields}))

    def charge_vehicles(self, deadline):
        register_wh = 1_000_000
        while time.monotonic() < deadline:
            energy_wh = self.random.randrange(20, 60)
            self.queue_status(True)
            for sequence, event in enumerate(("Started", "Updated", "Ended")):
                self.queue_event(event, register_wh + energy_wh * sequence // 2, sequence)
                time.sleep(self.random.uniform(2, 5) * (event != "Ended"))
            self.queue_status(False)
            self.sessions_wh.append(energy_wh)
            register_wh += energy_wh
            time.sleep(self.random.uniform(1, 3))

    def exchange_messages(self, connection):
        pending_id, sent_at = None, 0
        while not pending_id or time.monotonic() < sent_at + REPLY_TIMEOUT_SECONDS:
            if not pending_id and self.queue and time.monotonic() > sent_at:
                (action, payload), pending_id, sent_at = self.queue[0], os.urandom(8).hex(), time.monotonic()
                connection.send_message([2, pending_id, action, {**payload, "transactionId": self.transaction_id} if "transactionId" in payload else payload])
            message = connection.receive_message(0.1)
            if message and message[0] == 2:
                is_known = message[2] in ("SetChargingProfile", "ClearChargingProfile", "ChangeConfiguration")
                connection.send_message([3, message[1], {"status": "Accepted"}] if is_known else [4, message[1], "NotImplemented", "", {}])
            elif message and message[1] == pending_id:
                pending_id = None
                if message[0] == 3 and message[2].get("status") != "Pending":
                    self.transaction_id = message[2].get("transactionId", self.transaction_id)
                    self.queue.popleft()
                else:
                    sent_at = time.monotonic() + 2

    def maintain_connection(self):
        self.queue.append(("BootNotification", {"chargePointVendor": "test", "chargePointModel": "test"} if self.is_version_16 else
                           {"reason": "PowerUp", "chargingStation": {"vendorName": "test", "model": "test"}}))
        for port in itertools.cycle(self.ports):
            try:
                connection = WebSocket.connect(port, ca_file, self.id, self.password.encode(), "ocpp1.6" if self.is_version_16 else "ocpp2.0.1",
                                               server_name=self.ports[port])
                self.is_connected = True
                with connection.connection:
                    self.exchange_messages(connection)
            except OSError:
                self.is_connected = False
                time.sleep(0.5)


def make_depot(depot_id, ocpp_count):
    chargers = [make_charger(f"{depot_id}-c{index}", {"trust": "uncontrolled"}, fallback_amps=6) for index in range(ocpp_count)]
    return {"id": depot_id, "offline_percent": 100, "site_node": depot_id != "central", "circuits": [{"id": "main", "rating_amps": 600}],
            "chargers": [{"id": f"{depot_id}-native", "circuit": "main", "max_amps": 32}, *chargers]}


def get_port(node):
    return int(node["ocpp_address"].split(":")[1])


def restart_node(name, signal_number, down_seconds):
    os.kill(nodes[name]["pid"], signal_number)
    time.sleep(down_seconds)
    if signal_number == signal.SIGSTOP:
        os.kill(nodes[name]["pid"], signal.SIGCONT)
    else:
        cluster.restart_node(nodes[name])


def cut_uplink(name, seconds):
    address = nodes[name]["command"][nodes[name]["command"].index("--source-address") + 1]
    subprocess.run(["nft", f"table inet {name} {{ chain input {{ type filter hook input priority 0; ip saddr {address} drop; ip daddr {address} drop; }}; }}"], check=True)
    time.sleep(seconds)
    subprocess.run(["nft", f"delete table inet {name}"], check=True)


def list_differences(charger, sessions):
    own = sorted((session for session in sessions if session["charger"] == charger.id), key=lambda session: session["start"])
    actual = [session["energy_wh"] if session["state"] == "finished" else (session["state"], session["energy_wh"]) for session in own]
    return [] if actual == charger.sessions_wh else [f"{charger.id} has sessions of {actual} Wh, expected {charger.sessions_wh}, with {len(charger.queue)} calls queued"]


with start_cluster([make_depot(depot_id, 0) for depot_id in DEPOT_IDS], "--sites") as cluster:
    nodes, chargers = {node["name"]: node for node in cluster.description["nodes"]}, []
    ca_file = str(Path(nodes["sim-1"]["data_dir"]).parent.parent / "charger-issuer/gateway-ca.crt")
    restart_node("site-central", signal.SIGTERM, 2)
    for depot_id in DEPOT_IDS:
        status, body = cluster.send_request("PUT", f"/v1/depots/{depot_id}?allow_loosening=true", make_depot(depot_id, CHARGERS_PER_DEPOT))
        assert status == 200, body
        environment = {**os.environ, "AMPGRANT_API_URL": cluster.description["api_url"], "AMPGRANT_TOKEN": cluster.description["tokens"]["admin"]}
        rows = subprocess.check_output([build_binary(), "password", "create", "--depot", depot_id], env=environment, text=True).split()[1:]
        ports = {} if depot_id == "central" else {get_port(nodes[f"site-{depot_id}"]): f"site-{depot_id}.site.ampgrant"}
        ports.update({get_port(node): "localhost" for node in cluster.get_nodes("gateway") if depot_id in ("central", "term")})
        chargers += [Charger(*row.split(","), ports, index % 2 == 0, index >= FIRST_SHARED_TAG_INDEX) for index, row in enumerate(sorted(rows))]
    time.sleep(2)
    for charger in chargers:
        start_thread(charger.maintain_connection)
    time.sleep(5)
    faults = [(8, cut_uplink, "site-cut", 45), (8, cut_uplink, "site-crash-cut", 35), (25, restart_node, "site-crash-cut", signal.SIGKILL, 2),
              (8, restart_node, "site-pause", signal.SIGSTOP, 35),
              *((seconds, restart_node, "site-crash", signal.SIGKILL, 0.5) for seconds in range(5, 75, 7)),
              *((seconds, restart_node, "site-term", signal.SIGTERM, 9) for seconds in (5, 25, 64)),
              *((5 + 6 * index, restart_node, name, signal.SIGKILL, 1) for index, name in
                enumerate(("gateway-1", "controller-1", "store-1", "gateway-2", "controller-2", "store-2", "store-3"))),
              (52, restart_node, "store-1", signal.SIGKILL, 10), (52, restart_node, "store-2", signal.SIGKILL, 10), (57, restart_node, "gateway-1", signal.SIGKILL, 1)]
    threads = [threading.Timer(seconds, function, arguments) for seconds, function, *arguments in faults]
    threads += [threading.Thread(target=charger.charge_vehicles, args=(time.monotonic() + CHARGING_SECONDS,)) for charger in chargers]
    with run_threads(threads):
        time.sleep(CHARGING_SECONDS)
    deadline = time.monotonic() + DRAIN_TIMEOUT_SECONDS
    while any(charger.queue for charger in chargers) and time.monotonic() < deadline:
        time.sleep(1)
    time.sleep(8)
    sessions = [session for depot_id in DEPOT_IDS for session in cluster.send_request("GET", f"/v1/sessions?depot={depot_id}&limit=500")[1]["sessions"]]
    failures = [difference for charger in chargers for difference in list_differences(charger, sessions)]
    for depot_id in DEPOT_IDS:
        actual_wh = cluster.send_request("GET", f"/v1/depots/{depot_id}/energy")[1]["summary"]["energy_wh"]
        expected_wh = sum(sum(charger.sessions_wh) for charger in chargers if charger.id.rpartition("-")[0] == depot_id)
        if actual_wh != expected_wh:
            failures.append(f"{depot_id} has {actual_wh} Wh, expected {expected_wh}")
if not list_differences(chargers[0], sessions * 2):
    print("the check misses doubled sessions")
    sys.exit(2)
print(*failures, f"{sum(len(charger.sessions_wh) for charger in chargers)} sessions, {len(failures)} failures", sep="\n")
sys.exit(bool(failures))
