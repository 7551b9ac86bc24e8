"""An OCPP station of either version that keeps each billing message until it has a result, and records every message."""

import itertools
import random
import threading
import time
from datetime import datetime

import ocpp_peers
from cluster import OCPP_PORT
from fleet import MAX_AMPS, REPLY_TIMEOUT_SECONDS, VOLTAGE
from ocpp_harness import WebSocket
from testbed import format_time

QUEUED_ACTIONS = (*ocpp_peers.BILLING_ACTIONS, "MeterValues")
SAMPLE_INTERVAL_SECONDS, HEARTBEAT_INTERVAL_SECONDS, RETRY_SECONDS = 4, 8, 2
SETTINGS = {"ChargeProfileMaxStackLevel": "3", "ProfileStackLevel": "3", "NumberOfConnectors": "1", "TransactionMessageAttempts": "3", "MessageAttempts": "3",
            "TransactionMessageRetryInterval": "2", "MessageAttemptInterval": "2", "TxStopPoint": "EVConnected,Authorized", "LocalAuthorizeOffline": "true"}


class OcppCharger(ocpp_peers.Station):
    """Every second station with OCPP 1.6 ends its transaction at 0 A, and then needs a remote start."""

    def __init__(self, cluster, record, depot, charger, source_host, index, password):
        self.id, self.record, self.source_host, self.password, self.lock = charger["id"], record, source_host, password, threading.RLock()
        self.register_wh, self.metered_time, self.stay, self.stay_count, self.transaction = 1_000_000.0, record.get_time(), None, 0, None
        self.settings, self.transaction_numbers, self.assigned_transaction_id, self.timestamp_milliseconds = dict(SETTINGS), itertools.count(1), None, 0
        self.endpoints = [(node.host, "gateway.ampgrant") for node in random.sample(cluster.get_nodes("gateway"), 3)]
        if depot["id"] in cluster.sites:
            self.endpoints = [endpoint for central in self.endpoints for endpoint in ((cluster.sites[depot["id"]].host, f"{depot['id']}.example.com"), central)]
        super().__init__(cluster, self.id, OCPP_PORT, is_version_16=index % 2 == 0, ends_transaction_at_zero=index % 4 == 0)

    def format_timestamp(self):
        """No two messages have the same timestamp, which so identifies a billing message."""
        self.timestamp_milliseconds = max(self.timestamp_milliseconds + 1, int(time.time() * 1000))
        return format_time((self.timestamp_milliseconds + 0.5) / 1000)

    def get_status(self, connector):
        return "Finishing" if self.stay and not self.transaction else super().get_status(connector)

    def build_meter_value(self, context):
        samples = [("Energy.Active.Import.Register", int(self.register_wh), {})]
        samples += [("Current.Import", self.get_amps() if self.transaction else 0, {"phase": "L1"})] if context == "Sample.Periodic" else []
        return [{"timestamp": self.format_timestamp(), "sampledValue": [
            {"measurand": name, "context": context, "value": str(value) if self.is_version_16 else value, **fields} for name, value, fields in samples]}]

    def queue_transaction_message(self, event_type, reason=None):
        context = {"Started": "Transaction.Begin", "Updated": "Sample.Periodic", "Ended": "Transaction.End"}[event_type]
        self.sampled_at, transaction = time.monotonic(), self.transaction
        if not self.is_version_16:
            state = {"stoppedReason": reason, "chargingState": "Idle"} if reason else {"chargingState": self.get_status(1)}
            message = ("TransactionEvent", {
                "eventType": event_type, "timestamp": self.format_timestamp(), "triggerReason": "ChargingStateChanged", "seqNo": next(transaction["sequences"]),
                "evse": {"id": 1, "connectorId": 1}, "transactionInfo": {"transactionId": transaction["id"], **state}, "meterValue": self.build_meter_value(context),
                **({"idToken": {"idToken": transaction["id_tag"], "type": "ISO14443"}} if event_type == "Started" else {})})
        elif event_type == "Started":
            message = ("StartTransaction", {"connectorId": 1, "idTag": transaction["id_tag"], "meterStart": int(self.register_wh), "timestamp": self.format_timestamp()})
        elif event_type == "Updated":
            message = ("MeterValues", {"connectorId": 1, "transactionId": None, "meterValue": self.build_meter_value(context)})
        else:
            message = ("StopTransaction", {"transactionId": None, "meterStop": int(self.register_wh), "reason": reason, "timestamp": self.format_timestamp()})
        self.queue.append(message)

    def start_transaction(self, id_tag):
        self.transaction = {"id": f"t{next(self.transaction_numbers)}", "id_tag": id_tag, "sequences": itertools.count(), "has_charged": False}
        self.queue_transaction_message("Started")

    def stop_transaction(self, reason):
        if self.transaction:
            self.queue_transaction_message("Ended", reason)
            self.record.add_event("transaction_end", charger=self.id, reason=reason)
            self.transaction = None

    def advance_meter(self):
        with self.lock:
            now, amps = self.record.get_time(), self.get_amps()
            if self.transaction:
                self.register_wh += amps * VOLTAGE * 3 * (now - self.metered_time) / 3600
                self.transaction["has_charged"] |= amps > 0
                if self.ends_transaction_at_zero and self.transaction["has_charged"] and not amps:
                    self.stop_transaction("Other")
                elif time.monotonic() - self.sampled_at > SAMPLE_INTERVAL_SECONDS:
                    self.queue_transaction_message("Updated")
            self.metered_time = now
            self.report_state()

    def report_change(self, connector, previous_status, status):
        if self.is_version_16 or previous_status in (None, "Available") or status == "Available":
            self.queue_status(connector)
        elif self.transaction:
            self.queue_transaction_message("Updated")

    def plug_vehicle(self):
        with self.lock:
            self.advance_meter()
            self.stay_count += 1
            self.stay = {"number": self.stay_count, "start": self.metered_time, "start_wh": int(self.register_wh), "id_tag": f"TAG{random.getrandbits(48):012X}"}
            super().plug_vehicle()
            self.start_transaction(self.stay["id_tag"])
            self.report_state()

    def unplug_vehicle(self):
        with self.lock:
            self.advance_meter()
            self.stop_transaction("EVDisconnected")
            self.record.add_event("stay", charger=self.id, **self.stay, end=self.metered_time, energy_wh=int(self.register_wh) - self.stay["start_wh"])
            self.stay = None
            self.plugged_connectors.clear()
            self.report_state()

    def record_schedule(self):
        """Record the limit from now on, as [time, amps] at each start of a period."""
        now = time.time()
        schedules = [profile["chargingSchedule"] if self.is_version_16 else profile["chargingSchedule"][0] for profile in self.profiles.values()]
        starts = {datetime.fromisoformat(schedule["startSchedule"]).timestamp() + period["startPeriod"] for schedule in schedules for period in schedule["chargingSchedulePeriod"]}
        limits = [(clock, self.get_purpose_limit("MaxProfile", clock + 1e-5)) for clock in sorted({now, *(start for start in starts if start > now)})]
        self.record.add_event("schedule", charger=self.id, periods=[[round(clock - self.record.unix_origin, 6), MAX_AMPS if amps is None else amps] for clock, amps in limits])

    def handle_call(self, action, payload):
        if action == "GetConfiguration":
            return {"configurationKey": [{"key": key, "readonly": False, "value": self.settings[key]} for key in payload.get("key", self.settings) if key in self.settings]}
        if action == "ChangeConfiguration":
            self.settings[payload["key"]] = payload["value"]
            return {"status": "Accepted"}
        if action == "GetVariables":
            values = [(request, self.settings.get(request["variable"]["name"])) for request in payload["getVariableData"]]
            return {"getVariableResult": [request | ({"attributeStatus": "Accepted", "attributeValue": value} if value else {"attributeStatus": "UnknownVariable"})
                                          for request, value in values]}
        if action == "SetVariables":
            self.settings |= {request["variable"]["name"]: request["attributeValue"] for request in payload["setVariableData"]}
            return {"setVariableResult": [{"attributeStatus": "Accepted", "component": request["component"], "variable": request["variable"]} for request in payload["setVariableData"]]}
        if action == "GetTransactionStatus":
            is_ongoing = {"ongoingIndicator": bool(self.transaction) and self.transaction["id"] == payload["transactionId"]} if "transactionId" in payload else {}
            return {"messagesInQueue": any(action in QUEUED_ACTIONS for action, _ in self.queue), **is_ongoing}
        if action in ("RemoteStartTransaction", "RequestStartTransaction") and self.stay and not self.transaction:
            self.start_transaction(payload.get("idTag") or payload["idToken"]["idToken"])
            return {"status": "Accepted"}
        result = super().handle_call(action, payload)
        if action in ("SetChargingProfile", "ClearChargingProfile"):
            self.record_schedule()
        return result

    def reboot_device(self):
        """The profiles, the transaction and the queue are persistent."""
        self.reboot_station()

    def run_connections(self):
        for host, server_name in itertools.cycle(self.endpoints):
            try:
                websocket = WebSocket.connect(OCPP_PORT, self.cluster.ca_file, self.id, self.password.encode(), "ocpp1.6" if self.is_version_16 else "ocpp2.0.1",
                                              server_name=server_name, host=host, source_host=self.source_host)
                self.record.add_event("ocpp_connect", charger=self.id, host=host)
                with websocket.connection:
                    self.run_session(websocket)
            except OSError as error:
                self.record.add_event("ocpp_disconnect", charger=self.id, host=host, error=str(error)[:100])
            time.sleep(random.uniform(0.3, 1.2))

    def send_message(self, websocket, message):
        self.record.add_event("ocpp_sent", charger=self.id, message=message)
        websocket.send_message(message)

    def run_session(self, websocket):
        with self.lock:
            self.needs_reconnect, self.queue = False, [entry for entry in self.queue if entry[0] in QUEUED_ACTIONS]
            self.queue_status(1)
            if self.needs_boot:
                self.queue_boot()
        call, call_id, send_time, retry_time = None, None, time.monotonic(), 0
        while not self.needs_reconnect:
            if call and time.monotonic() > send_time + REPLY_TIMEOUT_SECONDS:
                raise TimeoutError(f"no reply to {call[0]} within {REPLY_TIMEOUT_SECONDS} s")
            if not call and time.monotonic() > (retry_time if self.queue else send_time + HEARTBEAT_INTERVAL_SECONDS):
                call, call_id, send_time = self.queue[0] if self.queue else ("Heartbeat", {}), str(next(self.message_ids)), time.monotonic()
                assigned_id = {"transactionId": self.assigned_transaction_id} if "transactionId" in call[1] else {}
                self.send_message(websocket, [2, call_id, call[0], call[1] | assigned_id])
            if (message := websocket.receive_message(0.1)) is None:
                continue
            self.record.add_event("ocpp_received", charger=self.id, message=message)
            if message[0] == 2:
                with self.lock:
                    result = self.handle_call(*message[2:])
                self.send_message(websocket, [3, message[1], result])
            elif call and message[1] == call_id:
                retry_time, call = time.monotonic() + (0 if self.complete_call(call, message) else RETRY_SECONDS), None

    def complete_call(self, call, reply):
        """Return False if the call must be repeated."""
        is_accepted = reply[0] == 3 and reply[2].get("status") not in ("Pending", "Rejected")
        if not is_accepted and call[0] in (*QUEUED_ACTIONS, "BootNotification"):
            return False
        with self.lock:
            self.queue = [entry for entry in self.queue if entry is not call]
        self.needs_boot &= call[0] != "BootNotification"
        if call[0] == "StartTransaction":
            self.assigned_transaction_id = reply[2].get("transactionId")
        return True
