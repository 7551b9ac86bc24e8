"""What operators are told against what the chargers did: the cap history, events, energy, sessions and readiness."""

from collections import defaultdict
from math import inf

from check_limits import get_capped_timeline, require_bound, require_cap
from check_store import RESTORE_LOSS
from fleet import MAX_AMPS, SITE_HOST_PREFIX, VOLTAGE, is_movable, is_ocpp

# The store dates the history by its own clock, which a change of leader sets back by half a round trip.
CLOCK_TOLERANCE_SECONDS = 0.1
# OCPP timestamps and reports date a session to within this.
SESSION_TOLERANCE_SECONDS = 1.5
# Owners compare their depots every 2 s, or 3 s after a takeover. A stay and the time before it must outlast that to be seen.
EVENT_DELAY_SECONDS = 5
OUTAGE_SCOPES = ("several", "majority", "restore", "site", "link")


def check_cap_history(history, report):
    for event in history.select_events("cap_history"):
        for interval in event["items"]:
            merged = interval.get("merged")
            write = history.find_write(interval.get("rule"), interval.get("version"))
            if interval["state"] == "enforced" and not merged:
                report.require("cap history: a saved rule", write, history.parse_time(interval["start"]), lambda: str(interval))
            if interval["state"] == "enforced" and write:
                timeline, amps, depot_ids = get_capped_timeline(history, "held", write.value)
                require_bound(history, report, "cap history: enforced", (timeline, merged["highest_amps"] if merged else amps, depot_ids),
                              history.parse_time(interval["start"]) + CLOCK_TOLERANCE_SECONDS, history.parse_time(interval["end"]) - CLOCK_TOLERANCE_SECONDS,
                              f"{write.id} version {write.version} on {write.value['scope']}, to {history.parse_time(interval['end']):.3f} s", "held")
        check_history_coverage(history, report, event["depot"], event["items"])


def check_history_coverage(history, report, depot_id, intervals):
    """Each unscheduled cap has an interval, or a gap, halfway through the time in which it was certainly active."""
    for (_, rule_id), writes in history.writes_by_item.items():
        saved = [write for write in writes if write.version]
        for write, end in zip(saved, [*(write.send_time for write in saved[1:]), history.phase_times["reports"]]):
            if write.value and write.value.get("scope", {}).get("depot") == depot_id and not {"start_time", "daily"} & set(write.value) and end - write.acknowledgement_time > 1:
                time = (write.acknowledgement_time + end) / 2
                is_covered = any(interval.get("rule", rule_id) == rule_id and history.parse_time(interval["start"]) <= time <= history.parse_time(interval["end"])
                                 for interval in intervals)
                report.require("cap history: complete", is_covered, time, f"{rule_id} version {write.version} has no interval", write.is_lost and RESTORE_LOSS)


def check_depot_events(history, report):
    events_by_charger, cursors, gap_count = defaultdict(list), set(), 0
    for message in history.select_events("stream"):
        event = message["event"]
        gap_count += event["type"] == "gap" and not event.get("depot")
        if event["type"] not in ("cursor", "gap"):
            report.require("events: none repeated", event["cursor"] not in cursors, message["time"], lambda: str(event))
            cursors.add(event["cursor"])
        if event["type"] == "rule.enforced" and (write := history.find_write(event["rule"], event["version"])):
            require_cap(history, report, "events: rule.enforced", write, history.parse_time(event["time"]) + CLOCK_TOLERANCE_SECONDS)
        if event["type"] in ("vehicle.plugged", "vehicle.unplugged") and not is_movable(event["charger"]):
            events_by_charger[event["charger"]].append((history.parse_time(event["time"]), event["type"], gap_count))
    for charger_id, (depot, _) in history.chargers.items():
        events = events_by_charger[charger_id]
        for (previous_time, previous_type, previous_gap_count), (time, event_type, gap_count) in zip(events, events[1:]):
            is_near_restore = history.list_faults(previous_time, time, "restore") or was_uploaded_before_restore(history, depot, previous_time, time)
            report.require("events: plug and unplug alternate", event_type != previous_type, time, f"{charger_id} has {event_type} at {previous_time:.3f} s too",
                           gap_count > previous_gap_count and is_near_restore and RESTORE_LOSS)
        for stay in history.select_events("stay", charger_id)[1:] if not is_movable(charger_id) and "end" in history.phase_times else []:
            start, end = stay["start"], stay["start"] + EVENT_DELAY_SECONDS
            if stay["end"] > end and not history.list_faults(start - 40, end + EVENT_DELAY_SECONDS, *OUTAGE_SCOPES, depot_id=depot["id"], charger_id=charger_id):
                report.require("events: each arrival", any(event_type == "vehicle.plugged" and start - SESSION_TOLERANCE_SECONDS < time < stay["end"] + EVENT_DELAY_SECONDS
                                                           for time, event_type, _ in events), start, f"{charger_id} has no vehicle.plugged")


def find_stay(stays, session):
    """Return the latest stay that began by the session's start, which a delayed report dates late."""
    return next((stay for stay in reversed(stays) if stay["start"] < session["start"] + SESSION_TOLERANCE_SECONDS), None)


def check_sessions(history, report):
    for charger_id, (depot, charger) in history.chargers.items() if "sessions" in history.stored else []:
        if is_movable(charger_id):
            continue
        sessions = [session | {"start": history.parse_time(session["start"])} for session in history.stored["sessions"] if session["charger"] == charger_id]
        for stay in (stays := history.select_events("stay", charger_id)):
            matches = [session for session in sessions if find_stay(stays, session) is stay]
            sessions = [session for session in sessions if session not in matches]
            is_exact = [(session["state"], session["energy_wh"]) for session in matches] == [("finished", stay["energy_wh"])]
            is_unreported = not is_ocpp(charger) and len(matches) <= 1 and not was_end_reported(history, depot, charger_id, stay)
            is_short = len(matches) <= 1 and sum(session["energy_wh"] for session in matches) <= stay["energy_wh"]
            report.require("energy: each session once and exact", is_exact, stay["start"], f"{charger_id} had {stay}, and the sessions are {matches}",
                           is_short and is_unreported and "known fault: native firmware keeps only its latest ended session"
                           or is_short and not is_ocpp(charger) and was_uploaded_before_restore(history, depot, stay["end"], stay["end"]) and RESTORE_LOSS)
        for session in sessions:
            report.require("energy: no other session", False, session["start"], f"{charger_id} had no such stay: {session}")


def was_uploaded_before_restore(history, depot, start, end):
    """The interval overlaps an outage of the site, whose records can then have reached the store in the last second before a restore."""
    for outage in history.list_faults(0, inf, "site", depot_id=depot["id"]) if history.restore else []:
        outage_start = min(fault["start"] for fault in [outage, *history.list_faults(outage["start"], outage["end"], "majority")])
        if 0 < history.restore["active"][0] - outage["active"][1] < EVENT_DELAY_SECONDS and outage_start < end + EVENT_DELAY_SECONDS and start < outage["end"]:
            return True
    return False


def was_end_reported(history, depot, charger_id, stay):
    """An owner has echoed a Status with the stay as its ended session, and then had the time to store it."""
    next_end = min((later["end"] for later in history.select_events("stay", charger_id) if later["end"] > stay["end"]), default=inf)
    clocks = {(status["boot_id"], status["clock"]) for status in history.select_events("status", charger_id) if stay["end"] < status["time"] < next_end}
    return any((grant["boot_id"], grant["seen_clock"]) in clocks and grant["time"] < next_end and not may_owner_have_failed(history, depot, grant)
               for grant in history.select_events("grant", charger_id))


def may_owner_have_failed(history, depot, grant):
    """A site keeps its records on its disk, so only its own end or a restore can lose the latest ones."""
    start, end = grant["time"], grant["time"] + EVENT_DELAY_SECONDS
    if not grant["host"].startswith(SITE_HOST_PREFIX):
        return bool(history.list_faults(start, end, "single", "several", "majority", "restore", "site", depot_id=depot["id"]))
    # A restart in an outage begins just before the fault is active.
    return any(fault["name"] in ("restore", "kill", "pause", "terminate") or fault["name"] == "restart in an outage" and end > fault["active"][0] - 2
               for fault in history.list_faults(start, end, "restore", "site", depot_id=depot["id"]))


def check_depot_energy(history, report):
    for event in history.select_events("energy"):
        expected_wh = sum(stay["energy_wh"] for charger in history.depots[event["depot"]]["chargers"] for stay in history.select_events("stay", charger["id"]))
        report.require("energy: depot", event["energy_wh"] == expected_wh, event["time"], f"{event['depot']} has {event['energy_wh']} Wh, expected {expected_wh}")


def get_delivered_wh(history, charger, time):
    """The vehicle of a planned depot stays for the whole run, and draws its limit."""
    segments = history.get_charger_timeline("held", charger["id"]).list_segments(history.select_events("stay", charger["id"])[0]["start"], time)
    return sum((end - start) * amps for start, end, amps in segments) * VOLTAGE * len(charger["phases"]) / 3600


def check_readiness(history, report):
    for read in history.select_events("readiness") if "end" in history.phase_times else []:
        if read["code"] != 200 or not read["body"]["plan_time"]:
            continue
        for vehicle in (vehicle for vehicle in read["body"]["vehicles"] if vehicle["is_plugged"] and vehicle["departure"]):
            charger = history.chargers[vehicle["charger"]][1]
            writes = [write for write in history.writes_by_item["departures", vehicle["departure"]] if write.send_time < read["time"]
                      and history.parse_time(write.value["departure_time"]) == history.parse_time(vehicle["departure_time"])]
            report.require("readiness: a saved departure", writes and vehicle["departure"] == charger["id"], read["time"], lambda: str(vehicle))
            if writes and read["body"]["plan"] == "full" and not history.list_faults(read["send_time"] - 40, read["time"], *OUTAGE_SCOPES, depot_id=read["depot"]):
                hours = (history.parse_time(vehicle["departure_time"]) - read["time"]) / 3600
                is_impossible = writes[-1].value["energy_wh"] > MAX_AMPS * VOLTAGE * len(charger["phases"]) * (hours + 1)
                report.require("readiness: short exactly if impossible", (vehicle["state"] == "short") == is_impossible, read["time"], lambda: str(vehicle))
            # The meter of the emulated charger samples its limit four times a second.
            expected_wh = get_delivered_wh(history, charger, read["time"])
            report.require("readiness: delivered energy", (vehicle["delivered_wh"] or 0) <= 1.05 * expected_wh + 10, read["time"], lambda: f"{vehicle} has had {expected_wh:.0f} Wh")


def check_final_plan(history, report):
    for status in history.select_events("final_status"):
        depot = history.depots[status["depot"]]
        if depot["labels"]["kind"] == "planned":
            departures = {charger["id"]: history.writes_by_item["departures", charger["id"]][-1].value for charger in depot["chargers"]}
            vehicles = [read for read in history.select_events("readiness") if read["depot"] == depot["id"]][-1]["body"].get("vehicles", [])
            actual = {vehicle["charger"]: history.parse_time(vehicle["departure_time"]) for vehicle in vehicles if vehicle["departure_time"]}
            expected = {charger_id: history.parse_time(departure["departure_time"]) for charger_id, departure in departures.items()}
            report.require("readiness: the latest departures", actual == expected, status["time"], f"{depot['id']} has {actual}, expected {expected}")
            # The vehicle that leaves first cannot get its energy, and may be shed. The second is the urgent one.
            urgent_id = sorted(expected, key=expected.get)[1]
            report.require("plan: the urgent vehicle first", history.get_charger_timeline("held", urgent_id).get_value(status["time"]) == MAX_AMPS, status["time"],
                           lambda: f"{urgent_id} is urgent: {history.describe_chargers('held', [depot['id']], status['time'])}")


CHECKS = (check_cap_history, check_depot_events, check_sessions, check_depot_energy, check_readiness, check_final_plan)
