"""P2: acknowledged writes against reads, the final state, the audit trail and the event stream."""

from collections import Counter
from math import inf

from history import UNKNOWN_OUTCOME_CODES

RESTORE_LOSS = "accepted cost: a restore loses the writes after its archive"
# docs/backup.md says that the lag is normally under a second.
MAX_ARCHIVE_LAG_SECONDS = 1
MAX_REFUSAL_SECONDS = 5
# A former owner has reconnected and sent its reports by then.
LATE_REPORT_SECONDS = 15


def is_same_value(history, expected, actual):
    if expected is None or actual is None:
        return expected is actual
    return all(name in actual and (history.parse_time(value) == history.parse_time(actual[name]) if name.endswith("_time") else value == actual[name])
               for name, value in expected.items())


def check_final_state(history, report):
    for collection in {"rules", "departures"} & set(history.stored):
        stored = {item["id"]: item for item in history.stored[collection]}
        for item_id in {item_id for name, item_id in history.writes_by_item if name == collection} | set(stored):
            saved = [write for write in history.writes_by_item[collection, item_id] if write.version and not write.is_lost]
            expected = max(saved, key=lambda write: write.version, default=None)
            expected = expected and expected.value and expected.value | {"version": expected.version}
            report.require("P2 final state", is_same_value(history, expected, stored.get(item_id)), history.end_time,
                           f"{collection}/{item_id} is {stored.get(item_id)}, expected {expected}")


def check_writes(history, report):
    for write in history.writes.values():
        versions = {attempt["version"] for attempt in write.attempts} - {None}
        if len(write.attempts) > 1:
            report.require("P2 at most once", len(versions) <= 1, write.send_time, f"{write.key} got the versions {versions}", write.is_lost and RESTORE_LOSS)
        for attempt in write.attempts:
            is_restoring = history.list_faults(attempt["send_time"], attempt["time"], "restore")
            is_expected = attempt["code"] in (200, 503, *UNKNOWN_OUTCOME_CODES) or attempt["code"] == 429 and write.role != "safety" or attempt["code"] in (401, 403) and is_restoring
            # A scheduled cap may end before its write gets through.
            has_ended = attempt["code"] == 422 and "end_time" in (write.value or {}) and history.parse_time(write.value["end_time"]) < attempt["time"]
            report.require("P6 no 429 for safety, no other error", is_expected or has_ended, attempt["time"], lambda: str(attempt)[:600])
    earliest_acknowledgement = inf
    for write in reversed([write for write in history.saved_writes if not write.is_lost]):
        report.require("P2 write order", write.send_time <= earliest_acknowledgement, write.send_time, f"{write.key} got version {write.version} after a higher one")
        earliest_acknowledgement = min(earliest_acknowledgement, write.acknowledgement_time)
    for write in (write for write in history.saved_writes if write.is_lost):
        report.require("P2 final state", False, write.send_time, f"{write.key} is lost", RESTORE_LOSS)
    for start, end in (fault["active"] for fault in history.faults if fault["scope"] == "majority"):
        for attempt in history.select_events("write"):
            if start < attempt["send_time"] and attempt["time"] < end:
                report.require("P2 no write without a majority", attempt["code"] != 200, attempt["time"], lambda: str(attempt))


def check_reads(history, report):
    for read in history.select_events("rule_read"):
        if read["code"] in (200, 404):
            writes = [write for write in history.writes_by_item["rules", read["id"]] if write.version and not (write.is_lost and read["time"] > history.restore["active"][1])]
            floor = max((write.version for write in writes if write.acknowledgement_time < read["send_time"]), default=0)
            candidates = [write.value and write.value | {"version": write.version} for write in writes if write.version >= floor and write.send_time < read["time"]]
            is_possible = any(is_same_value(history, value, read["body"] if read["code"] == 200 else None) for value in candidates + [None] * (floor == 0))
            is_in_lag = history.restore and read["code"] == 200 and read["body"]["version"] > history.restore["recovered_revision"] and read["send_time"] < history.restore["active"][0]
            report.require("P2 linearizable read", is_possible, read["time"], lambda: f"{read['id']} reads {read['body']} after version {floor}",
                           is_in_lag and read["body"]["version"] > floor and RESTORE_LOSS)


def check_audit_trail(history, report):
    if "audit" not in history.stored:
        return
    entries = [entry for entry in history.stored["audit"] if "rule" in entry or "previous_rule" in entry]
    counts = Counter((entry["version"], entry["subject"]) for entry in entries)
    rules = {(entry["version"], entry["subject"]): entry["rule"] if entry["action"] == "put_rule" else None for entry in entries}
    for write in history.saved_writes:
        if write.collection == "rules" and not write.is_lost:
            count = counts.pop((write.version, write.id), 0)
            report.require("audit trail", count == 1 and is_same_value(history, write.value, rules[write.version, write.id]), write.send_time,
                           lambda: f"{write.id} version {write.version} has {count} entries, with {rules.get((write.version, write.id))} for {write.value}")
    for version, rule_id in counts:
        report.require("audit trail", False, history.end_time, f"{rule_id} version {version} has an entry, and was refused or lost")


def check_rule_events(history, report):
    stream = history.select_events("stream")
    expiries = [message for message in stream if message["event"]["type"] == "rule.deleted" and message["event"].get("detail") == "expired"]
    for message in expiries:
        event = message["event"]
        write = history.find_write(event["rule"], event["version"])
        is_due = not write or "end_time" in write.value and history.parse_time(write.value["end_time"]) <= message["time"]
        report.require("events: rule changes in order", is_due, message["time"], f"{event} precedes the end_time of its rule")
    changes = [(message["event"]["version"], message["event"]["rule"], message["time"]) for message in stream
               if message["event"]["type"] in ("rule.saved", "rule.deleted") and message["event"].get("detail") != "expired"]
    for previous, change in zip(changes, changes[1:]):
        report.require("events: rule changes in order", previous[0] < change[0], change[2], f"{change} follows {previous}")
    gaps, versions = [], {change[:2] for change in changes}
    for message in (message for message in stream if message["event"]["type"] == "gap"):
        if depot_id := message["event"].get("depot"):
            faults = history.list_faults(message["time"] - LATE_REPORT_SECONDS, message["time"], "single", "several", "majority", "restore", "site", depot_id=depot_id)
            report.require("events: no gap", False, message["time"], f"the stream has a gap for {depot_id}", faults and "known fault: a former owner's late events become a gap")
        else:
            gaps.append(message["time"])
    for time in gaps:
        report.require("events: no gap", False, time, "the stream has a gap", history.restore and time > history.restore["active"][1] and time == gaps[0] and RESTORE_LOSS)
    for write in history.saved_writes if "end" in history.phase_times else []:
        if write.collection == "rules" and stream and write.send_time > stream[0]["time"]:
            before, after = (function((change[0] for change in changes if (change[2] < gaps[0]) == is_before), default=default) if gaps and (write.version, write.id) not in versions else 0
                             for function, is_before, default in ((max, True, 0), (min, False, inf)))
            report.require("events: each rule change", (write.version, write.id) in versions, write.send_time, f"{write.id} version {write.version} has no event",
                           before < write.version < after and "the gap event of a restore covers it")


def check_refusal_times(history, report):
    for start, end in (fault["active"] for fault in history.faults if fault["scope"] == "majority"):
        for attempt in history.select_events("write"):
            if start < attempt["send_time"] < end - MAX_REFUSAL_SECONDS:
                seconds = attempt["time"] - attempt["send_time"]
                report.require("P2 refusal within 5 s", seconds <= MAX_REFUSAL_SECONDS, attempt["time"], f"{attempt['key']} took {seconds:.2f} s")


def check_archive_lag(history, report):
    """This bounds what the exemption for a restore may excuse."""
    if history.restore:
        lag_seconds = max((history.restore["active"][0] - write.acknowledgement_time for write in history.saved_writes if write.is_lost), default=0)
        report.require("archive lag within 1 s", lag_seconds <= MAX_ARCHIVE_LAG_SECONDS, history.restore["start"], f"the restore lost the writes of {lag_seconds:.2f} s")


CHECKS = (check_final_state, check_writes, check_reads, check_audit_trail, check_rule_events, check_archive_lag)
LATENCY_CHECKS = (check_refusal_times,)
