"""P1, P3 and P5: what the chargers may draw, against ratings, caps, totals, meters and offline limits."""

from math import inf

from fleet import LEASE_SECONDS, MAX_AMPS, SITE_HOST_PREFIX, is_ocpp, is_under_total
from history import UNKNOWN_OUTCOME_CODES, replay_grants
from timeline import combine_timelines

NATIVE_LEASE_MICROSECONDS = 29_700_000
READING_SECONDS, MAX_OVERLOAD_PERCENT = 10, 30
# The longest that a lease lasts by a slow clock (S1).
HOLD_SECONDS = 30.3


def get_capped_timeline(history, measure, rule):
    """Return the sum that a rule caps, the cap, and its depots."""
    if "total_max_amps" in rule:
        depot_ids = [depot["id"] for depot in history.depots.values() if is_under_total(depot)]
        if measure not in history.circuit_timelines:
            history.circuit_timelines[measure] = combine_timelines(sum, [history.get_circuit_timeline(measure, depot_id, "root") for depot_id in depot_ids])
        return history.circuit_timelines[measure], rule["total_max_amps"], depot_ids
    return history.get_circuit_timeline(measure, rule["scope"]["depot"], rule["scope"].get("circuit", "root")), history.get_cap_amps(rule), [rule["scope"]["depot"]]


def require_bound(history, report, check, bound, start, end, subject, measure="exposure"):
    timeline, limit_amps, depot_ids = bound
    if start < end:
        amps, time = timeline.find_maximum(start, end)
        report.require(check, amps <= limit_amps, time, lambda: (
            f"{subject} allows {limit_amps} A from {start:.3f} s, and the {measure} is {amps} A for "
            f"{sum(stop - begin for begin, stop, value in timeline.list_segments(start, min(end, history.end_time)) if value > limit_amps):.3f} s: "
            f"{history.describe_chargers(measure, depot_ids, time)}"))


def list_rating_bounds(history, depot_id, circuit_id):
    """Yield (start, end, amps). A higher rating counts once it is sent, and a lower one once a status has shown the exposure within it."""
    ratings = [next(circuit["rating_amps"] for depot in write.value["depots"] if depot["id"] == depot_id for circuit in depot["circuits"] if circuit["id"] == circuit_id)
               for write in history.topologies]
    changes = [(write.send_time, 0, index) for index, write in enumerate(history.topologies)]
    for status in history.select_events("depot_status"):
        if status["depot"] == depot_id and status["code"] == 200 and (reported := status["body"]["circuits"].get(circuit_id)) and reported[0] <= reported[1]:
            changes.append((status["time"], history.find_topology_index(status["body"]["rule_version"] or 0), 0))
    start, amps, first_index, last_index = 0, ratings[0], 0, 0
    for time, met_index, sent_index in sorted(changes):
        first_index, last_index = max(first_index, met_index), max(last_index, sent_index)
        if amps != (next_amps := max(ratings[first_index:last_index + 1])):
            yield start, time, amps
            start, amps = time, next_amps
    yield start, inf, amps


def check_ratings(history, report):
    for depot in history.depots.values():
        for circuit in depot["circuits"]:
            timeline = history.get_circuit_timeline("exposure", depot["id"], circuit["id"])
            for start, end, amps in list_rating_bounds(history, depot["id"], circuit["id"]):
                require_bound(history, report, "P1 rating", (timeline, amps, [depot["id"]]), start, end, f"the rating of {depot['id']}/{circuit['id']}")


def require_cap(history, report, check, write, start):
    """A cap holds until a write is sent that lifts it."""
    timeline, amps, depot_ids = get_capped_timeline(history, "exposure", write.value)
    lifting_times = [later.send_time for later in history.writes_by_item["rules", write.id] if later.send_time > write.send_time and later.version
                     and (not later.value or later.value["scope"] != write.value["scope"] or get_capped_timeline(history, "exposure", later.value)[1] > amps)]
    active_start, active_end = history.get_active_interval(write.value)
    start, end = max(start, active_start), min([*lifting_times, active_end])
    require_bound(history, report, check, (timeline, amps, depot_ids), start, end, f"{write.id} version {write.version} on {write.value['scope']}")


def get_cap_check_name(rule, default):
    names = {"total_max_amps": "P1 enforced total", "daily": "P1 daily cap", "max_watts": "P1 cap in watts", "max_percent": "P1 cap in percent"}
    return next((name for field, name in names.items() if field in rule), default)


def check_caps(history, report):
    for status in history.select_events("rule_status"):
        write = status["code"] == 200 and history.find_write(status["id"], status["body"]["version"])
        if write and status["body"]["status"] == "enforced":
            require_cap(history, report, get_cap_check_name(write.value, "P1 enforced cap"), write, status["time"])
        elif write and status["body"]["secured"]:
            require_cap(history, report, get_cap_check_name(write.value, "P1 secured cap"), write, status["time"])


def list_reading_bounds(history, depot, max_base_load_amps):
    """Yield (start, end, the lowest base load of the readings that may be valid, or the worst case)."""
    readings, valid_intervals, saved_time = [reading for reading in history.select_events("reading") if reading["depot"] == depot["id"]], [], inf
    for reading in reversed(readings):
        saved_time = reading["time"] if reading["code"] == 200 else saved_time
        if reading["code"] in (200, *UNKNOWN_OUTCOME_CODES):
            valid_intervals.append((reading["send_time"], saved_time + READING_SECONDS, reading["amps"]))
    times = sorted({0, inf, *(time for interval in valid_intervals for time in interval[:2])})
    for start, end in zip(times, times[1:]):
        yield start, end, min((amps for begin, stop, amps in valid_intervals if begin <= start < stop), default=max_base_load_amps)


def check_meters(history, report):
    for depot in history.select_depots("metered"):
        rating_amps, max_amps = depot["circuits"][0]["rating_amps"], depot["circuits"][0]["max_base_load_amps"]
        timeline = history.get_circuit_timeline("exposure", depot["id"], "root")
        require_bound(history, report, "P1 overload bound", (timeline, rating_amps * (100 + MAX_OVERLOAD_PERCENT) // 100 - max_amps, [depot["id"]]), 0, inf, depot["id"])
        for start, end, amps in list_reading_bounds(history, depot, max_amps):
            require_bound(history, report, "P1 base load", (timeline, rating_amps - amps, [depot["id"]]), start, end, f"{depot['id']} beside {amps} A")
        report.notes.append(f"{depot['id']}: readings freed up to {timeline.find_maximum(0, inf)[0] - (rating_amps - max_amps)} A")


def check_offline_limits(history, report):
    for depot in history.depots.values():
        for fault in history.list_faults(0, inf, "majority", "site", "link", depot_id=depot["id"]) if "offline_percent" in depot else []:
            if fault["scope"] == "majority" or fault["name"] in ("cut the uplink", "cut all") or fault.get("is_serving"):
                bound = history.get_circuit_timeline("held", depot["id"], "root"), depot["circuits"][0]["rating_amps"] * depot["offline_percent"] // 100, [depot["id"]]
                # While only the site is cut off, a central owner may have had the depot all along, and no offline limit applies.
                central_times = [grant["time"] for charger in depot["chargers"] for grant in history.select_events("grant", charger["id"])
                                 if fault["name"] in ("isolate", "mute") and grant["time"] > fault["active"][0] and not grant["host"].startswith(SITE_HOST_PREFIX)]
                end = min([fault["active"][1], *central_times])
                require_bound(history, report, "offline limit", bound, fault["active"][0] + HOLD_SECONDS, end, f"{depot['id']} in '{fault['name']}'", "held")


def check_version_order(history, report):
    for charger_id in history.chargers:
        grants = [(time, grant) for time, grant, _ in replay_grants(history.events_by_charger[charger_id]) if grant]
        for (_, previous), (time, grant) in zip(grants, grants[1:]):
            if grant["key"] != previous["key"]:
                report.require("P3 version order", grant["rule_version"] >= previous["rule_version"], time,
                               f"{charger_id} applied rule version {grant['rule_version']} after {previous['rule_version']}")


def check_leases(history, report):
    outages = [fault["active"] for fault in history.faults if fault["scope"] == "majority"]
    for charger_id, (depot, charger) in history.chargers.items():
        max_fallback_amps = MAX_AMPS if "offline_percent" in depot else charger["fallback_amps"]
        clocks = {(status["boot_id"], status["clock"]) for status in history.select_events("status", charger_id)}
        for grant in history.select_events("grant", charger_id):
            is_bounded = (grant["boot_id"], grant["seen_clock"]) in clocks and grant["expiry_clock"] <= grant["seen_clock"] + NATIVE_LEASE_MICROSECONDS
            report.require("P5 native lease", is_bounded and grant["fallback_amps"] <= min(grant["limit_amps"], max_fallback_amps), grant["time"], lambda: str(grant))
        for schedule in history.select_events("schedule", charger_id) if is_ocpp(charger) else []:
            amps = [amps for time, amps in schedule["periods"] if time <= schedule["time"] + LEASE_SECONDS][-1]
            if schedule["time"] > history.phase_times.get("healthy", inf):
                report.require("P5 OCPP lease", amps <= max_fallback_amps, schedule["time"], lambda: str(schedule))
        for start, end in outages if not depot.get("site_node") else []:
            bound = history.get_charger_timeline("held", charger_id), max_fallback_amps, [depot["id"]]
            require_bound(history, report, "P5 no renewal without a majority", bound, start + HOLD_SECONDS, end, charger_id, "held")


CHECKS = (check_ratings, check_caps, check_meters, check_offline_limits, check_version_order, check_leases)
