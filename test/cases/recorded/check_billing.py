"""What the OCPP chargers have sent against what the CSMS has received."""

import json
from dataclasses import dataclass, field
from math import inf

from check_store import MAX_ARCHIVE_LAG_SECONDS, RESTORE_LOSS
from fleet import RESUME_ID_TAG, is_ocpp

BILLING_ACTIONS = ("StartTransaction", "MeterValues", "StopTransaction", "TransactionEvent")
# A gateway that is silent for this long loses its queues.
OUTBOX_SILENCE_SECONDS = 5
# An OCPP charger leaves a silent gateway within this time.
RECONNECT_SECONDS = 35
PROBE_SECONDS, PROBE_FAULT = 60, "known fault: a later message tests a CSMS that has failed for a minute"


@dataclass
class BillingMessage:
    action: str
    # The StartTransaction before it, in OCPP 1.6.
    start: "BillingMessage | None"
    send_times: list = field(default_factory=list)
    result_time: float = inf
    # When the CSMS first answered it with an error, or lost its reply.
    failure_time: float = inf
    # The calls at the CSMS, apart from those that it answered with an error.
    deliveries: list = field(default_factory=list)


def identify_message(message):
    """The gateway may change the message id and the transaction id of OCPP 1.6, and nothing else."""
    return message[2], json.dumps({name: value for name, value in message[3].items() if name != "transactionId"}, sort_keys=True)


def collect_messages(history, report, charger_id):
    """Return the charger's billing messages in the order of their first transmission."""
    messages, messages_by_call_id, start = {}, {}, None
    for event in history.events_by_charger[charger_id]:
        frame = event.get("message")
        if event["kind"] == "ocpp_sent" and frame[0] == 2 and frame[2] in BILLING_ACTIONS:
            message = messages_by_call_id[frame[1]] = messages.setdefault(identify_message(frame), BillingMessage(frame[2], start if "transactionId" in frame[3] else None))
            message.send_times.append(event["time"])
            start = message if frame[2] == "StartTransaction" else start
        elif event["kind"] == "ocpp_received" and frame[0] == 3 and frame[1] in messages_by_call_id:
            messages_by_call_id[frame[1]].result_time = event["time"]
        elif event["kind"] == "csms_call" and frame[2] in BILLING_ACTIONS:
            message = messages.get(identify_message(frame))
            report.require("billing: unaltered", message, event["time"], f"{charger_id} has not sent {frame}")
            if message and event["reply"][0] == 3:
                message.deliveries.append(event)
            if message and (event["reply"][0] != 3 or event["is_reply_lost"]):
                message.failure_time = min(message.failure_time, event["time"])
    return list(messages.values())


def is_in_archive_lag(history, time):
    return bool(history.restore) and history.restore["active"][0] - MAX_ARCHIVE_LAG_SECONDS < time < history.restore["active"][1]


def check_duplicates(history, report, charger_id, message, last_calls, marked_ids):
    for first, repeat in zip(message.deliveries, message.deliveries[1:]):
        is_repeated_by_charger = sum(time < repeat["time"] for time in message.send_times) > 1
        # The outbox marks each message that it repeats. A restore can lose that mark.
        is_marked = repeat["message"][1].startswith(marked_ids) or is_in_archive_lag(history, repeat["time"])
        has_connection_ended = is_marked and last_calls[first["connection"]] is first
        is_restored = history.restore and first["time"] < history.restore["active"][1] < repeat["time"]
        is_unrecorded = repeat["message"][1].startswith(marked_ids) and history.list_faults(first["time"], first["time"] + OUTBOX_SILENCE_SECONDS, "single", "several", "majority", "site")
        faults = history.list_faults(first["time"], repeat["time"], "single", "several", "majority", "site", depot_id=history.chargers[charger_id][0]["id"])
        # A gateway that reaches neither the CSMS nor the outbox answers the charger with an error. It reports the copy later, unless it loses the charger.
        is_unlisted = (first["is_reply_lost"] and first["message"][1] == repeat["message"][1]
                       and any(first["time"] < reply["time"] < repeat["time"] and reply["message"][0] == 4 for reply in history.select_events("ocpp_received", charger_id))
                       and any(first["time"] < connect["time"] < fault["end"] + RECONNECT_SECONDS for fault in faults for connect in history.select_events("ocpp_connect", charger_id)))
        report.require("billing: twice only after a lost reply", False, repeat["time"],
                       f"{charger_id}: {first['message']} arrived on connection {first['connection']} at {first['time']:.3f} s, and again on {repeat['connection']}",
                       "accepted cost: the charger's reply was lost" if is_repeated_by_charger else "accepted cost: the CSMS's reply was lost" if has_connection_ended else
                       RESTORE_LOSS if is_restored else "known fault: a reply is lost while the outbox is unreachable" if is_unlisted else
                       is_unrecorded and "known fault: the CSMS's reply did not reach the outbox")


def check_billing(history, report):
    last_calls = {call["connection"]: call for call in history.select_events("csms_call")}
    marked_ids = tuple(message["message_id"] for state in ("possibly_duplicated", "rejected") for message in history.stored.get(state, []))
    for charger_id in (charger_id for charger_id, (_, charger) in history.chargers.items() if is_ocpp(charger)):
        delivered = []
        for message in collect_messages(history, report, charger_id):
            if message.result_time < inf and "end" in history.phase_times:
                is_start_lost = message.start and not message.start.deliveries and is_in_archive_lag(history, message.start.result_time)
                report.require("billing: none lost", message.deliveries, message.result_time, f"{charger_id} got a result for a {message.action} that the CSMS lacks",
                               (is_in_archive_lag(history, message.result_time) or is_start_lost) and RESTORE_LOSS)
            if not message.deliveries:
                continue
            delivery = message.deliveries[0]
            overtaken = next((earlier for earlier in delivered if earlier.deliveries[0]["time"] > delivery["time"]), None)
            report.require("billing: in order", not overtaken, delivery["time"], f"{charger_id}: {delivery['message']} has overtaken an earlier message",
                           overtaken and delivery["time"] > overtaken.failure_time + PROBE_SECONDS and PROBE_FAULT)
            delivered.append(message)
            check_duplicates(history, report, charger_id, message, last_calls, marked_ids)
            for delivery in message.deliveries if message.start else []:
                expected_ids = [start["reply"][2]["transactionId"] for start in message.start.deliveries if not start["is_reply_lost"]]
                report.require("billing: transaction id", delivery["message"][3].get("transactionId") in expected_ids, delivery["time"],
                               f"{charger_id}: {delivery['message']} needs one of the ids {expected_ids}", is_in_archive_lag(history, message.start.result_time) and RESTORE_LOSS)
    for message in history.stored.get("rejected", []):
        failure_times = [call["time"] for call in history.select_events("csms_call", message["charger"])
                         if call["message"][1].startswith(message["message_id"]) and (call["reply"][0] != 3 or call["is_reply_lost"])]
        report.require("billing: none lost", False, history.end_time, f"the CSMS has refused nothing, and the outbox has rejected {message}",
                       history.parse_time(message["finished"]) > min(failure_times, default=inf) + PROBE_SECONDS and PROBE_FAULT)


def check_id_tags(history, report):
    for event in history.select_events("ocpp_received"):
        frame = event["message"]
        if frame[0] == 2 and frame[2] in ("RemoteStartTransaction", "RequestStartTransaction"):
            id_tag = frame[3].get("idTag") or frame[3]["idToken"]["idToken"]
            report.require("billing: no id tag replayed", id_tag == RESUME_ID_TAG, event["time"], f"{event['charger']} got {frame}")


CHECKS = (check_billing, check_id_tags)
