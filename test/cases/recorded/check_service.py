"""P4, P6, P7 and P8: the chargers get their limits, in time, and no vehicle stops without need."""

from math import inf

from fleet import LEASE_SECONDS, MAX_AMPS, MIN_AMPS, PROBE_CHARGER_COUNT, has_slow_firmware, is_ocpp, is_under_total
from history import list_conductors

MAX_CONVERGENCE_SECONDS = 1
# A stop counts once it has lasted this long with room. That covers an OCPP neighbour's settle time and a reconnect.
STOP_SECONDS = 10
# After a fault, leases and a new owner's hold last one lease, and an OCPP charger needs a reply timeout to reconnect.
RECOVERY_SECONDS = LEASE_SECONDS + 5
# A gateway sends its chargers away up to 2.5 s after it has lost the owner, and they wait up to 5 s before they replace that path.
PATH_REPLACEMENT_SECONDS = 7.5
SECOND_GATEWAY_FAULT = "known fault: a second gateway fails before the chargers have replaced their paths"


def check_completion(history, report):
    report.require("no crash, and recovery", "end" in history.phase_times, history.end_time, "the run has not reached its end")
    for event in history.select_events("failure"):
        report.require("no crash, and recovery", False, event["time"], event["detail"])


def check_final_limits(history, report):
    for status in history.select_events("final_status"):
        report.require("P4 final limits", status["code"] == 200, status["time"], lambda: str(status))
        for charger in status["body"].get("chargers", []):
            amps = {history.get_charger_timeline("held", charger["id"]).get_value(time) for time in (status["send_time"] - 3, status["time"], status["time"] + 0.01)}
            report.require("P4 final limits", charger["target_amps"] in amps and charger["limit_amps"] in amps, status["time"], lambda: f"the charger holds {amps} A: {charger}")


def list_probe_changes(history):
    """Yield (write, seconds until all chargers of its depot held their share, whether it is a cut). A later write ends the wait."""
    for depot in history.select_depots("probe"):
        writes = [write for write in history.writes_by_item["rules", depot["id"]] if write.version]
        for previous, write, following in zip(writes, writes[1:], writes[2:]):
            share_amps, times = write.value["max_amps"] // PROBE_CHARGER_COUNT, []
            for charger in depot["chargers"]:
                segments = history.get_charger_timeline("held", charger["id"]).list_segments(write.send_time, following.send_time)
                times.append(next((start for start, _, amps in segments if amps == share_amps), inf))
            yield write, max(times) - write.send_time, write.value["max_amps"] < previous.value["max_amps"]


def have_two_gateways_failed(history, time):
    """The gateway that has failed at that time did so before the chargers had replaced their paths through another."""
    faults = [fault for fault in history.list_faults(0, time + MAX_CONVERGENCE_SECONDS, "single") if fault["nodes"][0].startswith("gateway")]
    return len(faults) > 1 and time < faults[-1]["end"] and faults[-1]["nodes"] != faults[-2]["nodes"] and faults[-1]["start"] < faults[-2]["end"] + PATH_REPLACEMENT_SECONDS


def check_convergence(history, report):
    samples = {"P4 p99 within 1 s": [], "P7 p99 within 1 s with one failure": []}
    for write, seconds, is_cut in list_probe_changes(history):
        if seconds > MAX_CONVERGENCE_SECONDS and have_two_gateways_failed(history, write.send_time):
            report.require("P7 p99 within 1 s with one failure", False, write.send_time, "", SECOND_GATEWAY_FAULT)
        elif write.send_time < history.phase_times.get("multiple faults", inf) - 2:
            has_fault = history.list_faults(write.send_time - 1, write.send_time + 1, "single")
            samples["P7 p99 within 1 s with one failure" if has_fault else "P4 p99 within 1 s"].append((seconds, write.send_time))
            if is_cut and not has_fault:
                report.require("P6 safety cut within 1 s", seconds <= MAX_CONVERGENCE_SECONDS, write.send_time, f"{write.id} version {write.version} took {seconds:.3f} s")
    for check, values in samples.items():
        if values:
            values.sort()
            seconds, time = values[len(values) * 99 // 100]
            report.require(check, seconds <= MAX_CONVERGENCE_SECONDS, time, f"the p99 is {seconds:.3f} s")
            report.notes.append(f"{check}: {len(values)} changes, p50 {values[len(values) // 2][0]:.3f} s, p99 {seconds:.3f} s, maximum {values[-1][0]:.3f} s")


def check_slow_uplink_cuts(history, report):
    """An increase waits for the batches on a slow uplink, so a cut is in force once no limit is above its share."""
    for depot in history.select_depots("uplink-probe"):
        timelines = [history.get_charger_timeline("held", charger["id"]) for charger in depot["chargers"]]
        for write in history.writes_by_item["rules", depot["id"]]:
            start, end, share_amps = write.send_time, write.send_time + MAX_CONVERGENCE_SECONDS, write.value["max_amps"] // PROBE_CHARGER_COUNT
            is_cut = any(timeline.get_value(start) > share_amps for timeline in timelines)
            if is_cut and write.version and end < history.phase_times.get("multiple faults", inf) and not history.list_faults(start - 1, end, "single"):
                report.require("P6 safety cut beside batches within 1 s", all(timeline.get_value(end) <= share_amps for timeline in timelines), start,
                               f"{write.id} version {write.version} allows {share_amps} A each: {history.describe_chargers('held', [depot['id']], end)}")


def check_probe_stops(history, report):
    """A probe depot always has room, so no single failure may stop a vehicle, even for an instant."""
    start, end = history.phase_times.get("healthy", inf) + 2, history.phase_times.get("multiple faults", history.end_time)
    for depot in history.select_depots("probe", "uplink-probe"):
        for charger in depot["chargers"]:
            stops = [time for time, _, amps in history.get_charger_timeline("held", charger["id"]).list_segments(start, end) if amps < MIN_AMPS]
            report.require("P8 no stop or expiry with one failure", not stops, min(stops, default=0), f"{charger['id']} was stopped at {stops}",
                           all(have_two_gateways_failed(history, time) for time in stops) and SECOND_GATEWAY_FAULT)


def get_lowest_cap(history, depot, circuit, start, end):
    """Return the lowest limit for the chargers of a circuit that any rule, saved or not, may have set in the interval."""
    lowest_amps = circuit["rating_amps"]
    if "offline_percent" in depot and depot.get("site_node") and "parent" not in circuit:
        lowest_amps = lowest_amps * depot["offline_percent"] // 100
    for (collection, _), writes in history.writes_by_item.items():
        for index, write in enumerate(writes if collection == "rules" and writes[0].role != "operator" else []):
            scope = (write.value or {}).get("scope", {})
            replacement_time = min((later.acknowledgement_time for later in writes[index + 1:]), default=inf) if scope.get("depot") == depot["id"] else 0
            if write.send_time < end and replacement_time > start and scope.get("circuit", "root") == circuit["id"]:
                is_over = history.get_active_interval(write.value)[1] < start
                lowest_amps = lowest_amps if is_over else min(lowest_amps, history.get_cap_amps(write.value))
    return lowest_amps - circuit.get("max_base_load_amps", 0)


def has_room(history, depot, charger, start, end):
    """Each reachable native neighbour needs its minimum, an OCPP or slow one its exposure, and one that was cut off its maximum."""
    neighbours = [(list_conductors(depot, other), MAX_AMPS if history.list_faults(start - 5, end, "link", charger_id=other["id"]) else
                   max(MIN_AMPS, history.get_charger_timeline("exposure", other["id"]).find_maximum(start, end)[0] * (is_ocpp(other) or has_slow_firmware(depot, other))))
                  for other in depot["chargers"] if other is not charger]
    # An offline site keeps the rules that it had.
    rules_start = min([start, *(fault["start"] for fault in history.list_faults(start - 10, end, "site", "majority", depot_id=depot["id"]))]) - 2
    circuits = {circuit["id"]: circuit for circuit in depot["circuits"]}
    return all(sum(amps for conductors, amps in neighbours if conductor in conductors) + MIN_AMPS <= get_lowest_cap(history, depot, circuits[conductor[1]], rules_start, end)
               for conductor in list_conductors(depot, charger))


def is_served(history, depot, charger, start, end):
    """The charger has had an owner with a store, or a running site, for long enough."""
    faults = history.list_faults(start - RECOVERY_SECONDS, end, "several", "majority", "restore", "site", "link", depot_id=depot["id"], charger_id=charger["id"])
    faults += history.list_faults(start - RECOVERY_SECONDS, end, "single") * is_ocpp(charger)
    return all(depot.get("site_node") and (fault.get("is_serving") or fault["scope"] in ("several", "majority", "single"))
               and not any(not stop["is_serving"] for stop in history.list_faults(fault["start"] - RECOVERY_SECONDS, end, "site", depot_id=depot["id"])) for fault in faults)


def check_needless_stops(history, report):
    for depot in history.select_depots("plain", "metered"):
        for charger in depot["chargers"] if not is_under_total(depot) else []:
            timeline = history.get_charger_timeline("held", charger["id"])
            for stay in history.select_events("stay", charger["id"]):
                for start in range(int(stay["start"]) + 1, int(stay["end"]) - STOP_SECONDS, 2):
                    if is_served(history, depot, charger, start, start + STOP_SECONDS):
                        is_stopped = timeline.find_maximum(start, start + STOP_SECONDS)[0] < MIN_AMPS
                        report.require("P8 no stop with room", not (is_stopped and has_room(history, depot, charger, start, start + STOP_SECONDS)), start,
                                       lambda: f"{charger['id']} has no current for {STOP_SECONDS} s: {history.describe_chargers('held', [depot['id']], start + STOP_SECONDS / 2)}")


CHECKS = (check_completion, check_final_limits, check_probe_stops, check_needless_stops)
LATENCY_CHECKS = (check_convergence, check_slow_uplink_cuts)
