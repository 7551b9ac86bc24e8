"""A record, indexed for the checks. It derives the chargers' currents from their frames, by docs/protocol.md and docs/ocpp.md."""

from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from functools import cached_property
from math import inf

from fleet import MAX_AMPS, compute_cap_amps, is_ocpp, is_uncontrolled
from timeline import Timeline, combine_timelines

PHASES = (1, 2, 3)
UNKNOWN_OUTCOME_CODES = (0, 504)
DAY_SECONDS = 86400


@dataclass
class Write:
    """All attempts with one idempotency key."""

    key: str
    collection: str
    id: str
    value: dict | None
    role: str
    send_time: float
    attempts: list = field(default_factory=list)
    version: int = 0
    acknowledgement_time: float = inf
    # A restore has lost it, according to the revision that the restore reported.
    is_lost: bool = False


def list_conductors(depot, charger):
    """Return each (depot, circuit, phase) that carries the charger's current."""
    parents, circuit_id, circuit_ids = {circuit["id"]: circuit.get("parent") for circuit in depot["circuits"]}, charger["circuit"], []
    while circuit_id:
        circuit_ids.append(circuit_id)
        circuit_id = parents[circuit_id]
    return [(depot["id"], circuit_id, phase) for circuit_id in circuit_ids for phase in charger["phases"]]


def get_grant_amps(grant, time):
    return min([grant["limit_amps"] if time < grant["expiry_time"] else grant["fallback_amps"], *(amps for step_time, amps in grant["steps"] if step_time <= time)])


def replay_grants(events):
    """Yield (time, the grant in force or None, the grants that a native charger would still accept) for each change."""
    boot_id, key, applied, pending = 0, [0, 0], None, []
    for event in events:
        if event["kind"] == "boot":
            boot_id, key, pending = event["boot_id"], [0, 0], []
            if applied:
                applied = applied | {"expiry_time": -inf, "fallback_amps": min([applied["fallback_amps"], *(amps for _, amps in applied["steps"])]), "steps": []}
        elif event["kind"] == "grant" and event["boot_id"] == boot_id and event["key"] > key:
            pending = [grant for grant in pending if grant["expiry_time"] > event["time"] and grant["key"] != event["key"]] + [event]
        elif event["kind"] == "status" and event["key"] != key:
            key = event["key"]
            applied = next((grant for grant in pending if grant["key"] == key), applied)
            pending = [grant for grant in pending if grant["key"] > key]
        else:
            continue
        yield event["time"], applied, pending


class History:
    def __init__(self, events):
        self.header, self.end_time = events[0], events[-1]["time"]
        self.events_by_kind, self.events_by_charger = defaultdict(list), defaultdict(list)
        for event in events:
            self.events_by_kind[event["kind"]].append(event)
            if "charger" in event:
                self.events_by_charger[event["charger"]].append(event)
        self.phase_times = {event["name"]: event["time"] for event in self.select_events("phase")}
        self.faults = self.select_events("fault")
        self.restore = next((fault for fault in self.faults if fault["scope"] == "restore"), None)
        self.stored = {event["name"]: event["items"] for event in self.select_events("stored")}
        self.index_writes()
        self.topologies = [write for write in self.writes_by_item["topology", ""] if write.version]
        self.depots = {depot["id"]: depot for depot in self.topologies[0].value["depots"]}
        self.chargers = {charger["id"]: (depot, charger) for depot in self.depots.values() for charger in depot["chargers"]}
        self.circuit_timelines = {}

    def select_events(self, kind, charger_id=None):
        return self.events_by_kind[kind] if charger_id is None else [event for event in self.events_by_charger[charger_id] if event["kind"] == kind]

    def select_depots(self, *kinds):
        return [depot for depot in self.depots.values() if depot["labels"]["kind"] in kinds]

    def parse_time(self, text):
        return datetime.fromisoformat(text).timestamp() - self.header["unix_origin"]

    def get_cap_amps(self, rule):
        return compute_cap_amps(self.depots[rule["scope"]["depot"]], rule)

    def get_active_interval(self, rule):
        """Return the times at which the rule starts and ends. A daily window is in UTC, and that nearest to the run."""
        if "daily" not in rule:
            return tuple(self.parse_time(rule[name]) if name in rule else default for name, default in (("start_time", 0), ("end_time", inf)))
        day_seconds = (3600 * int(rule["daily"][name][:2]) + 60 * int(rule["daily"][name][3:]) for name in ("start", "end"))
        return tuple((seconds - self.header["unix_origin"] + DAY_SECONDS / 2) % DAY_SECONDS - DAY_SECONDS / 2 for seconds in day_seconds)

    def index_writes(self):
        self.writes, self.writes_by_item = {}, defaultdict(list)
        for attempt in sorted(self.select_events("write"), key=lambda attempt: attempt["send_time"]):
            write = self.writes.get(attempt["key"])
            if not write:
                write = self.writes[attempt["key"]] = Write(*(attempt[name] for name in ("key", "collection", "id", "value", "role", "send_time")))
                self.writes_by_item[write.collection, write.id].append(write)
            write.attempts.append(attempt)
            if attempt["version"] and attempt["time"] < write.acknowledgement_time:
                write.version, write.acknowledgement_time = attempt["version"], attempt["time"]
                write.is_lost = bool(self.restore) and attempt["send_time"] < self.restore["active"][0] and write.version > self.restore["recovered_revision"]
        self.saved_writes = sorted((write for write in self.writes.values() if write.version), key=lambda write: write.version)

    def find_write(self, rule_id, version):
        return next((write for write in self.writes_by_item["rules", rule_id] if write.version == version), None)

    def list_faults(self, start, end, *scopes, depot_id=None, charger_id=None):
        """Return the faults that overlap the interval. depot_id and charger_id exclude those of other depots and chargers."""
        return [fault for fault in self.faults if fault["scope"] in scopes and fault["start"] < end and start < fault["end"]
                and (charger_id in fault["chargers"] if charger_id and "chargers" in fault else depot_id is None or fault.get("depot", depot_id) == depot_id)]

    @cached_property
    def conductors_by_topology(self):
        return [{charger["id"]: list_conductors(depot, charger) for depot in write.value["depots"] for charger in depot["chargers"]} for write in self.topologies]

    def find_topology_index(self, version):
        return max(0, bisect_right(self.topologies, version, key=lambda write: write.version) - 1)

    def derive_native_timelines(self, charger_id):
        """A grant counts on the conductors that the charger has in the topology of the grant's rule version."""
        states, held, exposed = list(replay_grants(self.events_by_charger[charger_id])), [], []
        for (start, applied, pending), (end, *_) in zip(states, [*states[1:], (inf,)]):
            grants = [(grant, self.conductors_by_topology[self.find_topology_index(grant["rule_version"])].get(charger_id, [])) for grant in [applied, *pending] if grant]
            breakpoints = {time for grant, _ in grants for time in (grant["expiry_time"], *(step_time for step_time, _ in grant["steps"])) if start < time < end}
            for time in sorted({start, *breakpoints}):
                held.append((time, dict.fromkeys([None, *grants[0][1]], get_grant_amps(applied, time)) if applied else {}))
                exposed.append((time, {}))
                for grant, conductors in grants:
                    amps = get_grant_amps(grant, time) if grant is applied or time < grant["expiry_time"] else 0
                    exposed[-1][1].update({conductor: amps for conductor in (None, *conductors) if amps > exposed[-1][1].get(conductor, 0)})
        return {measure: {conductor: Timeline((time, amps.get(conductor, 0)) for time, amps in changes) for conductor in {None}.union(*(amps for _, amps in changes))}
                for measure, changes in (("held", held), ("exposure", exposed))}

    def derive_ocpp_timelines(self, depot, charger):
        """No vehicle is plugged in before the first phase. From then on, a vehicle follows a decrease only after settle_seconds.

        The exposure of an uncontrolled charger is always its maximum.
        """
        schedules, start_time = self.select_events("schedule", charger["id"]), self.phase_times.get("healthy", inf)
        end_times = [*(schedule["periods"][0][0] for schedule in schedules[1:]), inf]
        held = Timeline((max(time, start_time), amps) for schedule, end in zip(schedules, end_times) for time, amps in schedule["periods"] if time < end)
        conductors = [None, *list_conductors(depot, charger)]
        exposure = Timeline([(start_time, MAX_AMPS)]) if is_uncontrolled(charger) else held.delay_decreases(charger["settle_seconds"])
        return {"held": dict.fromkeys(conductors, held), "exposure": dict.fromkeys(conductors, exposure)}

    @cached_property
    def timelines_by_charger(self):
        """By measure, and then by conductor or None for the charger itself. The measure held is the limit in force, and exposure is that of P1."""
        return {charger_id: self.derive_ocpp_timelines(depot, charger) if is_ocpp(charger) else self.derive_native_timelines(charger_id)
                for charger_id, (depot, charger) in self.chargers.items()}

    def get_charger_timeline(self, measure, charger_id):
        return self.timelines_by_charger[charger_id][measure][None]

    def get_circuit_timeline(self, measure, depot_id, circuit_id):
        """Return the sum on the circuit's most loaded phase."""
        key = measure, depot_id, circuit_id
        if key not in self.circuit_timelines:
            self.circuit_timelines[key] = combine_timelines(max, [combine_timelines(sum, [
                timelines[measure][depot_id, circuit_id, phase] for timelines in self.timelines_by_charger.values() if (depot_id, circuit_id, phase) in timelines[measure]
            ]) for phase in PHASES])
        return self.circuit_timelines[key]

    def describe_chargers(self, measure, depot_ids, time):
        return " ".join(f"{charger_id}={self.get_charger_timeline(measure, charger_id).get_value(time)}"
                        for charger_id, (depot, _) in self.chargers.items() if depot["id"] in depot_ids)
