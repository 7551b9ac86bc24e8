"""Plants one error at a time in a record that passes, and requires the matching check to fail. Every check needs such an error."""

import argparse
import sys
from datetime import datetime, timedelta

import check_billing
import check_limits
import check_reports
import check_service
import check_store
from check import CHECKS, LATENCY_CHECKS, run_checks
from fleet import VOLTAGE, is_ocpp
from history import History
from record_file import read_record

PLANTS = []


def register_plant(check, function):
    """The decorated function returns the altered events, and leaves its argument as it is."""
    def decorate(plant):
        PLANTS.append((check, function, plant))
        return plant
    return decorate


def edit_events(events, kind, change):
    """change returns the fields to replace in an event of that kind, or a false value."""
    return [event | (change(event) or {}) if event["kind"] == kind else event for event in events]


def edit_stored(events, name, change):
    return edit_events(events, "stored", lambda event: event["name"] == name and {"items": change(event["items"])})


def edit_rules(events, id_prefix, **fields):
    return edit_events(events, "write", lambda write: write["id"].startswith(id_prefix) and write["value"] and {"value": write["value"] | fields})


def edit_grants(events, id_prefix, change):
    return edit_events(events, "grant", lambda grant: grant["charger"].startswith(id_prefix) and change(grant))


def edit_vehicles(events, **fields):
    return edit_events(events, "readiness", lambda read: read["code"] == 200 and {"body": read["body"] | {"vehicles": [vehicle | fields for vehicle in read["body"]["vehicles"]]}})


def edit_depot(events, depot_id, change):
    """change returns the fields to replace in that depot, in each topology."""
    return edit_events(events, "write", lambda write: write["collection"] == "topology" and {
        "value": {"depots": [depot | change(depot) if depot["id"] == depot_id else depot for depot in write["value"]["depots"]]}})


def find_event(events, kind, predicate=lambda event: True):
    return next(event for event in events if event["kind"] == kind and predicate(event))


def remove_events(events, predicate):
    return [event for event in events if not predicate(event)]


def add_events(events, *added):
    return sorted([*events, *added], key=lambda event: event["time"])


def is_stream_event(event, event_type):
    return event["kind"] == "stream" and event["event"]["type"] == event_type


def get_outage(events):
    return find_event(events, "fault", lambda fault: fault["scope"] == "majority")["active"]


def find_billing_call(events, action):
    return find_event(events, "csms_call", lambda call: call["message"][2] == action and call["reply"][0] == 3)


@register_plant("no crash, and recovery", check_service.check_completion)
def truncate_record(events):
    return events[:len(events) // 2]


@register_plant("P1 rating", check_limits.check_ratings)
def raise_each_grant_by_one_amp(events):
    return edit_grants(events, "planned", lambda grant: {"limit_amps": grant["limit_amps"] + 1})


@register_plant("P1 rating", check_limits.check_ratings)
def lose_acknowledgements(events):
    return edit_events(events, "status", lambda status: {"key": [0, 0]})


@register_plant("P1 enforced cap", check_limits.check_caps)
def raise_ocpp_profiles(events):
    return edit_events(events, "schedule", lambda schedule: {"periods": [[time, amps and amps + 1] for time, amps in schedule["periods"]]})


@register_plant("P1 enforced total", check_limits.check_caps)
def lower_totals(events):
    return edit_rules(events, "cap-total", total_max_amps=100)


@register_plant("P1 secured cap", check_limits.check_caps)
def lower_scheduled_caps(events):
    return edit_rules(events, "window-", max_amps=20)


@register_plant("P1 cap in watts", check_limits.check_caps)
def add_lower_caps_in_watts(events):
    return edit_events(events, "write", lambda write: write["id"].startswith("cap-mixed") and "max_amps" in (write["value"] or {}) and {
        "value": write["value"] | {"max_watts": write["value"]["max_amps"] * 3 * VOLTAGE - 1}})


@register_plant("P1 cap in percent", check_limits.check_caps)
def add_lower_caps_in_percent(events):
    return edit_rules(events, "cap-mixed", max_percent=30)


@register_plant("P1 daily cap", check_limits.check_caps)
def lengthen_scheduled_caps_to_daily_windows(events):
    def convert_schedule(rule):
        start = datetime.fromisoformat(rule["start_time"])
        return {"scope": rule["scope"], "max_amps": rule["max_amps"], "daily": {"start": f"{start:%H:%M}", "end": f"{start + timedelta(minutes=1):%H:%M}"}}

    return edit_events(events, "write", lambda write: write["id"].startswith("window-") and write["value"] and {"value": convert_schedule(write["value"])})


@register_plant("P1 rating", check_limits.check_ratings)
def reallocate_current_of_uncontrolled_chargers(events):
    return edit_depot(events, "mixed", lambda depot: {"chargers": [
        charger | {"ocpp": charger["ocpp"] | {"trust": "uncontrolled"}} if is_ocpp(charger) else charger for charger in depot["chargers"]]})


@register_plant("P1 overload bound", check_limits.check_meters)
def double_metered_grants(events):
    return edit_grants(events, "metered", lambda grant: {"limit_amps": 2 * grant["limit_amps"]})


@register_plant("P1 base load", check_limits.check_meters)
def raise_readings_by_one_amp(events):
    return edit_events(events, "reading", lambda reading: {"amps": reading["amps"] + 1})


@register_plant("offline limit", check_limits.check_offline_limits)
def raise_offline_fallbacks(events):
    return edit_grants(events, "offline", lambda grant: {"fallback_amps": 32, "steps": []})


@register_plant("P3 version order", check_limits.check_version_order)
def lower_rule_versions(events):
    return edit_grants(events, "probe", lambda grant: grant["key"][1] == 5 and {"rule_version": 1})


@register_plant("P5 native lease", check_limits.check_leases)
def lengthen_leases_by_one_millisecond(events):
    return edit_grants(events, "", lambda grant: {"expiry_clock": grant["expiry_clock"] + 1000})


@register_plant("P5 OCPP lease", check_limits.check_leases)
def remove_ocpp_fallbacks(events):
    return edit_events(events, "schedule", lambda schedule: {"periods": schedule["periods"][:1]})


@register_plant("P5 no renewal without a majority", check_limits.check_leases)
def extend_leases_through_the_outage(events):
    return edit_grants(events, "probe", lambda grant: {"expiry_time": grant["expiry_time"] + 20})


@register_plant("P2 final state", check_store.check_final_state)
def lose_a_rule(events):
    return edit_stored(events, "rules", lambda rules: rules[1:])


@register_plant("P2 final state", check_store.check_final_state)
def alter_a_departure(events):
    return edit_stored(events, "departures", lambda departures: [departures[0] | {"energy_wh": 1}, *departures[1:]])


@register_plant("P2 at most once", check_store.check_writes)
def apply_a_repeat_again(events):
    write = find_event(events, "write", lambda write: write["version"])
    return add_events(events, write | {"time": write["time"] + 1, "version": write["version"] + 1})


@register_plant("P2 write order", check_store.check_writes)
def reuse_an_old_version(events):
    last = find_event(reversed(events), "write", lambda write: write["version"])
    return edit_events(events, "write", lambda write: write["key"] == last["key"] and {"version": 1})


@register_plant("P2 no write without a majority", check_store.check_writes)
def acknowledge_writes_in_the_outage(events):
    return edit_events(events, "write", lambda write: write["code"] == 503 and {"code": 200})


@register_plant("P6 no 429 for safety, no other error", check_store.check_writes)
def throttle_safety_writes(events):
    return edit_events(events, "write", lambda write: write["role"] == "safety" and write["code"] == 503 and {"code": 429})


@register_plant("P2 linearizable read", check_store.check_reads)
def return_a_stale_read(events):
    read = find_event(events, "rule_read", lambda read: read["code"] == 200 and read["id"].startswith("probe"))
    return add_events(events, read | {"send_time": read["time"] + 10, "time": read["time"] + 10.1})


@register_plant("audit trail", check_store.check_audit_trail)
def lose_an_audit_entry(events):
    return edit_stored(events, "audit", lambda entries: entries[:-1])


@register_plant("audit trail", check_store.check_audit_trail)
def save_a_refused_write(events):
    saved = find_event(events, "write", lambda write: write["version"] and write["collection"] == "rules")
    return edit_events(events, "write", lambda write: write["key"] == saved["key"] and {"code": 503, "version": None})


@register_plant("events: rule changes in order", check_store.check_rule_events)
@register_plant("events: none repeated", check_reports.check_depot_events)
def repeat_a_rule_event(events):
    return add_events(events, next(event for event in events if is_stream_event(event, "rule.saved")))


@register_plant("events: rule changes in order", check_store.check_rule_events)
def expire_a_rule_before_its_end(events):
    write = find_event(events, "write", lambda write: write["version"] and write["collection"] == "rules" and "end_time" in (write["value"] or {}))
    expiry = {"type": "rule.deleted", "detail": "expired", "rule": write["id"], "version": write["version"]}
    return add_events(events, {"time": write["send_time"], "kind": "stream", "event": expiry})


@register_plant("events: each rule change", check_store.check_rule_events)
def lose_rule_deletions(events):
    return remove_events(events, lambda event: is_stream_event(event, "rule.deleted"))


@register_plant("events: no gap", check_store.check_rule_events)
def insert_a_gap(events):
    return add_events(events, {"time": 20, "kind": "stream", "event": {"type": "gap"}})


@register_plant("events: no gap", check_store.check_rule_events)
def insert_a_gap_of_a_healthy_depot(events):
    return add_events(events, {"time": History(events).phase_times["healthy"], "kind": "stream", "event": {"type": "gap", "depot": "probe-1"}})


@register_plant("P2 refusal within 5 s", check_store.check_refusal_times)
def delay_refusals(events):
    start, end = get_outage(events)
    return edit_events(events, "write", lambda write: start < write["send_time"] < end and {"time": write["time"] + 5})


@register_plant("archive lag within 1 s", check_store.check_archive_lag)
def restore_an_older_state(events):
    return edit_events(events, "fault", lambda fault: fault["scope"] == "restore" and {"recovered_revision": fault["recovered_revision"] // 2})


@register_plant("billing: none lost", check_billing.check_billing)
def lose_a_stop(events):
    stop = find_billing_call(events, "StopTransaction")
    return remove_events(events, lambda event: event["kind"] == "csms_call" and event["message"][3] == stop["message"][3])


@register_plant("billing: unaltered", check_billing.check_billing)
def alter_meter_readings(events):
    return edit_events(events, "csms_call", lambda call: "meterStop" in call["message"][3] and {"message": [*call["message"][:3], call["message"][3] | {"meterStop": 0}]})


@register_plant("billing: in order", check_billing.check_billing)
def delay_an_event_of_a_transaction(events):
    call = find_billing_call(events, "TransactionEvent")
    return add_events(remove_events(events, lambda event: event is call), call | {"time": events[-1]["time"]})


@register_plant("billing: twice only after a lost reply", check_billing.check_billing)
def deliver_a_start_twice(events):
    call = find_billing_call(events, "StartTransaction")
    return add_events(events, call | {"time": call["time"] + 0.001})


@register_plant("billing: twice only after a lost reply", check_billing.check_billing)
def leave_duplicates_unmarked(events):
    return edit_stored(events, "possibly_duplicated", lambda messages: [])


@register_plant("billing: transaction id", check_billing.check_billing)
def leave_transaction_ids_untranslated(events):
    return edit_events(events, "csms_call", lambda call: "transactionId" in call["message"][3] and {"message": [*call["message"][:3], call["message"][3] | {"transactionId": 2**30}]})


@register_plant("billing: no id tag replayed", check_billing.check_id_tags)
def replay_a_drivers_tag(events):
    stay = find_event(events, "stay", lambda stay: "id_tag" in stay)
    return add_events(events, {"time": stay["time"], "kind": "ocpp_received", "charger": stay["charger"], "message": [2, "1", "RemoteStartTransaction", {"idTag": stay["id_tag"]}]})


@register_plant("cap history: enforced", check_reports.check_cap_history)
def hide_excesses(events):
    return edit_events(events, "cap_history", lambda history: {"items": [interval | {"state": "enforced"} if interval["state"] == "exceeded" else interval for interval in history["items"]]})


@register_plant("cap history: complete", check_reports.check_cap_history)
def lose_enforced_intervals(events):
    return edit_events(events, "cap_history", lambda history: {"items": [interval for interval in history["items"] if interval["state"] != "enforced"]})


@register_plant("cap history: a saved rule", check_reports.check_cap_history)
def alter_versions_in_the_history(events):
    return edit_events(events, "cap_history", lambda history: {"items": [interval | {"version": 1} for interval in history["items"]]})


@register_plant("events: rule.enforced", check_reports.check_depot_events)
def lower_caps(events):
    return edit_rules(events, "cap-", max_amps=20)


@register_plant("events: plug and unplug alternate", check_reports.check_depot_events)
def lose_departure_events(events):
    return remove_events(events, lambda event: is_stream_event(event, "vehicle.unplugged"))


@register_plant("events: plug and unplug alternate", check_reports.check_depot_events)
def omit_the_gap_of_a_restore(events):
    return remove_events(events, lambda event: is_stream_event(event, "gap"))


@register_plant("events: each arrival", check_reports.check_depot_events)
def lose_arrival_events(events):
    return remove_events(events, lambda event: is_stream_event(event, "vehicle.plugged"))


@register_plant("energy: each session once and exact", check_reports.check_sessions)
def add_one_watt_hour_to_a_session(events):
    return edit_stored(events, "sessions", lambda sessions: [sessions[0] | {"energy_wh": sessions[0]["energy_wh"] + 1}, *sessions[1:]])


@register_plant("energy: no other session", check_reports.check_sessions)
def invent_a_session(events):
    return edit_stored(events, "sessions", lambda sessions: [*sessions, sessions[0] | {"start": "2020-01-01T00:00:00Z"}])


@register_plant("energy: depot", check_reports.check_depot_energy)
def lose_one_watt_hour(events):
    return edit_events(events, "energy", lambda energy: {"energy_wh": energy["energy_wh"] - 1})


@register_plant("readiness: a saved departure", check_reports.check_readiness)
@register_plant("readiness: the latest departures", check_reports.check_final_plan)
def shift_departures(events):
    return edit_vehicles(events, departure_time="2020-01-01T00:00:00Z")


@register_plant("readiness: short exactly if impossible", check_reports.check_readiness)
def hide_shortfalls(events):
    return edit_vehicles(events, state="on_track")


@register_plant("readiness: delivered energy", check_reports.check_readiness)
def overstate_delivered_energy(events):
    return edit_vehicles(events, delivered_wh=1000)


@register_plant("plan: the urgent vehicle first", check_reports.check_final_plan)
@register_plant("P4 final limits", check_service.check_final_limits)
def share_equally(events):
    return edit_grants(events, "planned", lambda grant: {"limit_amps": 16})


@register_plant("P8 no stop or expiry with one failure", check_service.check_probe_stops)
def shorten_leases(events):
    return edit_grants(events, "probe", lambda grant: {"expiry_time": grant["time"] + 1})


@register_plant("P8 no stop with room", check_service.check_needless_stops)
def stop_native_vehicles(events):
    return edit_grants(events, "", lambda grant: {"limit_amps": 0, "fallback_amps": 0})


@register_plant("P4 p99 within 1 s", check_service.check_convergence)
@register_plant("P6 safety cut within 1 s", check_service.check_convergence)
@register_plant("P7 p99 within 1 s with one failure", check_service.check_convergence)
def send_writes_one_second_earlier(events):
    return edit_events(events, "write", lambda write: write["id"].startswith("probe") and {"send_time": write["send_time"] - 1})


@register_plant("P6 safety cut beside batches within 1 s", check_service.check_slow_uplink_cuts)
def delay_cuts_on_a_slow_uplink(events):
    return send_writes_one_second_earlier(edit_depot(events, "probe-1", lambda depot: {"labels": {"kind": "uplink-probe"}}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_file")
    events = read_record(parser.parse_args().record_file)
    original = run_checks(History(events), CHECKS + LATENCY_CHECKS)
    failures = [f"the record violates {check}" for check in original.violations]
    failures += [f"no error is planted for {check}" for check in set(original.counts) - {check for check, *_ in PLANTS}]
    for check, function, plant in PLANTS:
        if check not in run_checks(History(plant(events)), [function]).violations:
            failures.append(f"{check} misses {plant.__name__}")
    print(*failures, f"{len(PLANTS)} planted errors, {len(failures)} failures", sep="\n")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
