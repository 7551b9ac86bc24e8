"""What drivers, meters, operators, safety systems and admins do during a run. Each loop ends with is_running."""

import asyncio
import copy
import itertools
import random
import time

from fleet import FILLER_PREFIX, MAX_AMPS, MAX_BASE_LOAD_AMPS, MIN_AMPS, PROBE_CHARGER_COUNT, RATING_AMPS, TOTAL_LABELS, VOLTAGE, has_slow_uplink, is_movable, select_depots
from testbed import format_time

# The cap history merges a rule's versions from the 17th on.
VERSIONS_PER_RULE = 6
BULK_RULE_COUNT = 40
# The store sends a batch of over 2,000 rules in deferred parts, and a smaller one in fragments. Each of these takes about 3 s of a slow uplink.
FILLER_BATCHES = ((2100, 64), (400, 400))
# Hours until the departure, and the energy in Wh. A charger delivers 22 kW.
DEPARTURES = {"impossible": (1, 200_000), "urgent": (3, 30_000), "relaxed": (20, 5_000)}


def trim_depot_status(body):
    return {**{name: body.get(name) for name in ("condition", "owner", "rule_version")},
            "circuits": {circuit["id"]: [circuit["exposure_amps"], circuit["rating_amps"]] for circuit in body.get("circuits") or []}}


def trim_rule_status(body):
    return {name: body.get(name) for name in ("version", "status", "secured")}


def trim_readiness(body):
    fields = ("charger", "departure", "departure_time", "needed_wh", "delivered_wh", "state", "shortfall_reason", "is_plugged")
    return {"plan": body.get("plan"), "plan_time": body.get("plan_time"), "vehicles": [{name: vehicle.get(name) for name in fields} for vehicle in body["vehicles"]]}


class Workload:
    def __init__(self, client, record, depots, chargers, seed, bulk_rate):
        self.client, self.record, self.depots, self.chargers, self.seed, self.bulk_rate = client, record, depots, chargers, seed, bulk_rate
        self.topology, self.edit_lock, self.is_running, self.are_meters_running = copy.deepcopy(depots), asyncio.Lock(), True, True

    def create_random(self, name):
        return random.Random(f"{self.seed} {name}")

    async def sleep(self, seconds):
        deadline = time.monotonic() + seconds
        while self.is_running and time.monotonic() < deadline:
            await asyncio.sleep(min(0.5, deadline - time.monotonic()))

    def list_loops(self):
        capped = select_depots(self.depots, "plain", "edited", "metered")
        return [
            *(self.change_vehicles(self.chargers[charger["id"]]) for depot in capped for charger in depot["chargers"]),
            *(self.change_caps(depot["id"], lambda generator, depot=depot: draw_depot_cap(generator, depot)) for depot in capped),
            self.change_caps("total", lambda generator: {"scope": {"labels": TOTAL_LABELS}, "total_max_amps": generator.randrange(120, 300)}),
            *(self.schedule_caps(depot) for depot in self.depots if depot["id"] in ("edited-1", "mixed", "metered", "remote-native", "remote-feeder", "slow-firmware", "remote-slow")),
            *(self.schedule_daily_caps(depot) for depot in self.depots if depot["id"] in ("feeder-1", "offline", "remote-mixed")),
            *(self.fill_uplink(depot) for depot in self.depots if has_slow_uplink(depot)),
            *(self.change_probe_cap(depot) for depot in select_depots(self.depots, "probe", "uplink-probe")),
            *(self.change_departures(depot) for depot in select_depots(self.depots, "planned")),
            *(self.poll_depot(depot) for depot in self.depots),
            self.edit_topology(), self.write_operator_rules(), self.read_rules(),
        ]

    async def change_vehicles(self, charger):
        generator = self.create_random(charger.id)
        while self.is_running:
            await self.sleep(generator.uniform(3, 40) if charger.stay else generator.uniform(3, 12))
            if self.is_running:
                charger.unplug_vehicle() if charger.stay else charger.plug_vehicle()

    async def wait_for_status(self, rule_id, field, value, seconds):
        deadline = time.monotonic() + seconds
        while self.is_running and time.monotonic() < deadline:
            body = await self.client.read("rule_status", f"/v1/rules/{rule_id}/status" + "?wait=enforced&timeout=1s" * (field == "status"), trim_rule_status, id=rule_id)
            if body and body[field] == value:
                break
            await self.sleep(0.1 if body and field == "status" else 0.5)
        await self.sleep(deadline - time.monotonic())

    async def change_caps(self, name, draw_cap):
        generator = self.create_random(f"cap {name}")
        for rule_number in itertools.count(1):
            rule_id, tier, is_saved = f"cap-{name}-{rule_number}", generator.choice(("safety", "utility")), False
            for _ in range(VERSIONS_PER_RULE):
                if not self.is_running:
                    return
                is_saved |= bool(await self.client.write(tier, "rules", rule_id, {"tier": tier, **draw_cap(generator)}))
                await self.wait_for_status(rule_id, "status", "enforced", generator.choice((1, 2, 3, 6, 12, 35)))
            if is_saved and self.is_running:
                await self.client.write(tier, "rules", rule_id, None, is_hedged=True)

    async def schedule_caps(self, depot):
        generator = self.create_random(f"schedule {depot['id']}")
        for rule_number in itertools.count(1):
            if not self.is_running:
                return
            rule_id, lead_seconds, seconds = f"window-{depot['id']}-{rule_number}", generator.uniform(15, 60), generator.uniform(4, 10)
            await self.client.write("utility", "rules", rule_id, {
                "tier": "utility", "scope": {"depot": depot["id"]}, "max_amps": generator.randrange(50, 80) + depot["circuits"][0].get("max_base_load_amps", 0) // 2,
                "start_time": format_time(time.time() + lead_seconds), "end_time": format_time(time.time() + lead_seconds + seconds)})
            await self.wait_for_status(rule_id, "secured", True, lead_seconds + seconds)

    async def schedule_daily_caps(self, depot):
        """Each window lasts one minute of UTC, the default time zone, and its rule is deleted 15 s after it."""
        generator = self.create_random(f"daily {depot['id']}")
        for rule_number in itertools.count(1):
            rule_id, start = f"daily-{depot['id']}-{rule_number}", (time.time() + 75) // 60 * 60
            await self.client.write("utility", "rules", rule_id, {
                "tier": "utility", "scope": {"depot": depot["id"]}, "max_amps": generator.randrange(50, 80),
                "daily": {"start": time.strftime("%H:%M", time.gmtime(start)), "end": time.strftime("%H:%M", time.gmtime(start + 60))}}, is_hedged=True)
            await self.wait_for_status(rule_id, "secured", True, start - time.time())
            await self.wait_for_status(rule_id, "status", "enforced", start + 75 - time.time())
            if not self.is_running:
                return
            await self.client.write("utility", "rules", rule_id, None, is_hedged=True)

    async def fill_uplink(self, depot):
        """The rules start tomorrow, so they change no limit and are not in the depot's status."""
        generator = self.create_random(f"filler {depot['id']}")
        while self.is_running:
            rule_count, reason_bytes = generator.choice(FILLER_BATCHES)
            rules = [{"id": f"{FILLER_PREFIX}{depot['id']}-{index}", "tier": "operator", "scope": {"depot": depot["id"]}, "priority": 0,
                      "start_time": format_time(time.time() + 86400), "reason": generator.randbytes(reason_bytes).hex()} for index in range(rule_count)]
            result = await self.client.send_request("operator", "POST", "/v1/rules:batch", {"put": rules})
            self.record.add_event("filler", **result, depot=depot["id"], rule_count=rule_count)
            await self.sleep(generator.uniform(10, 25))

    async def change_probe_cap(self, depot):
        generator, share_amps = self.create_random(depot["id"]), MAX_AMPS
        while self.is_running:
            share_amps = generator.choice([amps for amps in range(MIN_AMPS, MAX_AMPS) if amps != share_amps])
            rule = {"tier": "safety", "scope": {"depot": depot["id"]}, "max_amps": share_amps * PROBE_CHARGER_COUNT}
            await self.client.write("safety", "rules", depot["id"], rule, is_hedged=True)
            await self.sleep(generator.uniform(1.1, 1.3))

    async def write_operator_rules(self):
        """The rules cap single chargers above their minimum, so they stop no vehicle."""
        generator = self.create_random("operator")
        charger_ids = [charger["id"] for depot in select_depots(self.depots, "edited") for charger in depot["chargers"] if not is_movable(charger["id"])]
        while self.is_running and self.bulk_rate:
            start_time = time.monotonic()
            await self.client.write_bulk("operator", {
                f"operator-{index}": {"tier": "operator", "scope": {"charger": charger_ids[index % len(charger_ids)]}, "max_amps": generator.randrange(16, 80)}
                for index in range(BULK_RULE_COUNT)})
            await self.sleep(start_time + BULK_RULE_COUNT / self.bulk_rate - time.monotonic())

    async def read_rules(self):
        generator = self.create_random("read")
        while self.is_running:
            rule_ids = [item_id for collection, item_id in self.client.saved_writes if collection == "rules"]
            if rule_ids:
                rule_id = generator.choice(rule_ids)
                await self.client.read("rule_read", f"/v1/rules/{rule_id}", id=rule_id)
            await self.sleep(0.1)

    async def poll_depot(self, depot):
        while self.is_running:
            await self.client.read("depot_status", f"/v1/depots/{depot['id']}/status", trim_depot_status, depot=depot["id"])
            if depot["labels"]["kind"] == "planned":
                await self.read_readiness(depot)
            await self.sleep(1 if depot["labels"]["kind"] == "edited" else 2)

    async def read_readiness(self, depot):
        await self.client.read("readiness", f"/v1/depots/{depot['id']}/readiness", trim_readiness, depot=depot["id"])

    async def change_departures(self, depot):
        """One vehicle cannot get its energy, one has little time and the others much. The roles move among the three-phase chargers."""
        generator = self.create_random(f"departures {depot['id']}")
        while self.is_running:
            impossible_id, urgent_id = generator.sample([charger["id"] for charger in depot["chargers"] if len(charger["phases"]) == 3], 2)
            for charger in depot["chargers"]:
                hours, energy_wh = DEPARTURES[{impossible_id: "impossible", urgent_id: "urgent"}.get(charger["id"], "relaxed")]
                await self.client.write("operator", "departures", charger["id"], {
                    "charger": charger["id"], "departure_time": format_time(int(time.time()) + hours * 3600), "energy_wh": energy_wh}, is_hedged=True)
            await self.sleep(generator.uniform(10, 30))

    async def edit_topology(self):
        generator = self.create_random("edits")
        while self.is_running:
            await self.sleep(generator.uniform(1, 6))
            async with self.edit_lock:
                edited = copy.deepcopy(self.topology)
                self.apply_random_edit(generator, select_depots(edited, "edited"))
                await self.put_topology(edited)
        await self.put_topology(copy.deepcopy(self.depots))

    def apply_random_edit(self, generator, depots):
        depot, other = generator.sample(depots, 2)
        charger, choice = generator.choice(depot["chargers"]), generator.randrange(5)
        movable = generator.choice([charger for depot in self.depots for charger in depot["chargers"] if is_movable(charger["id"])])
        if choice == 0:
            circuit = generator.choice(depot["circuits"])
            circuit["rating_amps"] = RATING_AMPS[circuit["id"]] * generator.randrange(60, 120) // 100
        elif choice == 1:
            charger["circuit"] = generator.choice(("panel-1", "panel-2"))
        elif choice == 2:
            charger["phases"] = generator.choice(([1], [2], [3], [1, 2, 3]))
        else:
            for holder in depots:
                holder["chargers"] = [charger for charger in holder["chargers"] if charger["id"] != movable["id"]]
            if generator.random() < 0.7:
                other["chargers"].append(copy.deepcopy(movable))

    async def put_topology(self, depots):
        old, new = ({charger["id"]: (depot["id"], charger["circuit"], charger["phases"]) for depot in fleet for charger in depot["chargers"]} for fleet in (self.topology, depots))
        rewired_ids = ",".join(charger_id for charger_id in new if old.get(charger_id, new[charger_id]) != new[charger_id])
        query = "?allow_loosening=true" + (f"&confirm_rewired={rewired_ids}" if rewired_ids else "")
        if depots != self.topology and await self.client.write("admin", "topology", "", {"depots": depots}, query, is_hedged=True):
            self.topology = depots

    async def report_base_load(self, depot):
        """The load changes within its maximum, and the meter sometimes stops. It runs until are_meters_running is false."""
        generator, sequences = self.create_random(f"meter {depot['id']}"), itertools.count(1)
        while self.are_meters_running:
            amps, is_stopped = generator.randrange(MAX_BASE_LOAD_AMPS + 1), self.is_running and generator.random() < 0.1
            for _ in range(14 if is_stopped else generator.randrange(2, 20)):
                if not is_stopped:
                    result = await self.client.send_request("admin", "PUT", f"/v1/depots/{depot['id']}/circuits/root/base-load", {"amps": [amps] * 3, "sequence": next(sequences)})
                    self.record.add_event("reading", **result, depot=depot["id"], amps=amps)
                await asyncio.sleep(1)


def draw_depot_cap(generator, depot):
    circuit = generator.choice(depot["circuits"])
    low_amps = 0 if generator.random() < 0.15 else circuit["rating_amps"] * 2 // 5 + circuit.get("max_base_load_amps", 0) * 3 // 4
    amps = generator.randrange(low_amps, circuit["rating_amps"])
    effects = [{"max_amps": amps}, {"max_amps": amps}, {"max_watts": amps * 3 * VOLTAGE + generator.randrange(3 * VOLTAGE)}]
    # The ratings of an edited depot change, and a percentage with them.
    effects += [{"max_percent": amps * 100 // circuit["rating_amps"]}] * (depot["labels"]["kind"] != "edited")
    return {"scope": {"depot": depot["id"], "circuit": circuit["id"]}, **generator.choice(effects)}
