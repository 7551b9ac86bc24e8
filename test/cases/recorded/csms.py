"""A CSMS for both OCPP versions that records each call and its reply, and can fail."""

import itertools
import random
import time
from contextlib import suppress

import ocpp_peers
from ocpp_harness import WebSocket

FAULTS = ("down", "errors", "slow", "lost_replies")


class Csms(ocpp_peers.Csms):
    """fault is None or one of FAULTS."""

    def __init__(self, port, record):
        self.record, self.fault, self.connection_numbers, self.transaction_ids = record, None, itertools.count(1), itertools.count(1)
        super().__init__(port)

    def handle_call(self, action, payload):
        if action == "StartTransaction":
            return {"idTagInfo": {"status": "Accepted"}, "transactionId": next(self.transaction_ids)}
        return {"idTokenInfo": {"status": "Accepted"}} if "idToken" in payload else super().handle_call(action, payload)

    def serve_connection(self, connection):
        number = next(self.connection_numbers)
        with connection, suppress(OSError):
            if self.fault != "down":
                websocket = WebSocket.accept(connection, "ocpp1.6", "ocpp2.0.1")
                self.answer_calls(websocket, {"charger": websocket.header.split()[1].rpartition("/")[2], "connection": number})
        self.record.add_event("csms_close", connection=number)

    def answer_calls(self, websocket, fields):
        while self.fault != "down":
            message = websocket.receive_message(0.5)
            if not message or message[0] != 2:
                continue
            fault, receive_time = self.fault, self.record.get_time()
            reply = [4, message[1], "InternalError", "", {}] if fault == "errors" else [3, message[1], self.handle_call(*message[2:])]
            is_reply_lost = fault == "lost_replies" and random.random() < 0.3
            self.record.add_event("csms_call", time=receive_time, **fields, message=message, reply=reply, is_reply_lost=is_reply_lost)
            if is_reply_lost:
                return
            time.sleep(random.uniform(0, 4) if fault == "slow" else 0)
            websocket.send_message(reply)
