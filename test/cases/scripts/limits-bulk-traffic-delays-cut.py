"""P6: no kind of bulk traffic may delay a safety cut past 1 s on a slow link, expire a lease or lower an unaffected charger.

Usage: limits-bulk-traffic-delays-cut [NETWORK [KIND ...]]

The network "zones" has 70 ms and 1% loss, and the leader, the api node and the depot's owner are in three zones. The network
"uplink" has a site node behind 256 kbit/s, 60 ms and a queue of 1 s. By default, both run all kinds of TRAFFIC_KINDS.
"""

import itertools
import json
import secrets
import subprocess
import sys
import threading
import time

from limits_network import CutProbe, log_message, make_depot, make_schedule_batch, require_until, run_case, wait_until

CHARGER_COUNT, METER_COUNT, TRAFFIC_SECONDS, MAX_CUT_SECONDS = 300, 6, 12, 1
LOW_LOAD_AMPS, HIGH_LOAD_AMPS, METERED_RATING_AMPS = 10, 90, 100
RULE_COUNTS = {"zones": 28_800, "uplink": 9_600}


def make_metered_depot(depot_id, **fields):
    """Each meter has a circuit with one charger. The last one is a grid meter."""
    depot = make_depot(depot_id, CHARGER_COUNT, **fields)
    depot["circuits"][0]["rating_amps"] *= 2
    for index in range(METER_COUNT + 1):
        depot["circuits"].append({"id": f"m{index}", "parent": "root", "rating_amps": METERED_RATING_AMPS, "max_base_load_amps": HIGH_LOAD_AMPS})
        depot["chargers"].append({"id": f"{depot_id}-m{index}", "circuit": f"m{index}", "max_amps": 32, "fallback_amps": 6})
    return depot


class Scenario:
    def __init__(self, cluster, depot, api, rule_count):
        self.cluster, self.depot, self.api, self.rule_count = cluster, depot, api, rule_count
        self.charger_ids = [charger["id"] for charger in depot["chargers"][:CHARGER_COUNT]]
        self.loads, self.grid_delays, self.statuses, self.deadline, self.lowest_amps = [LOW_LOAD_AMPS] * METER_COUNT, [], set(), 0, 32
        threading.Thread(target=self.report_loads, daemon=True).start()

    def call_api(self, method, path, body=None, role="operator"):
        status, reply = self.cluster.call_api(method, path, body, role, self.api)
        self.statuses.add(status)
        if status // 100 != 2:
            time.sleep(0.1)
        return status, reply

    def send_reading(self, index, amps, **fields):
        body = {"amps": [amps] * 3, "sequence": time.monotonic_ns() // 1000, **fields}
        return self.cluster.call_api("PUT", f"/v1/depots/{self.depot['id']}/circuits/m{index}/base-load", body, "safety", self.api)[0]

    def send_grid_reading(self):
        start_time = time.monotonic()
        status = self.send_reading(METER_COUNT, 42, includes_chargers=True)
        self.grid_delays.append(round(time.monotonic() - start_time, 2) if status in (200, 409) else float("inf"))

    def report_loads(self):
        while True:
            for index, amps in enumerate(self.loads):
                threading.Thread(target=self.send_reading, args=(index, amps), daemon=True).start()
            threading.Thread(target=self.send_grid_reading, daemon=True).start()
            self.lowest_amps = min(self.lowest_amps, self.get_metered_amps(0))
            time.sleep(1)

    def get_metered_amps(self, index):
        return self.cluster.get_amps(f"{self.depot['id']}-m{index}")

    def measure_meter_cut(self, index):
        self.loads[index], start_time = HIGH_LOAD_AMPS, time.monotonic()
        self.send_reading(index, HIGH_LOAD_AMPS)
        wait_until(lambda: self.get_metered_amps(index) <= METERED_RATING_AMPS - HIGH_LOAD_AMPS, 30, 0.02)
        return round(time.monotonic() - start_time, 2)

    def repeat_calls(self, action, thread_count=1, interval_seconds=0):
        def run_loop():
            while time.monotonic() < self.deadline:
                action()
                time.sleep(max(min(interval_seconds, self.deadline - time.monotonic()), 0))

        threads = [threading.Thread(target=run_loop, daemon=True) for _ in range(thread_count)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def wait_until_idle(self):
        """Return once the owner has every earlier change, and each charger that the probes use is at its maximum."""
        self.loads = [LOW_LOAD_AMPS] * METER_COUNT
        deletion = {"delete": [rule["id"] for rule in self.call_api("GET", "/v1/rules?tier=safety&limit=1000", role="safety")[1]["rules"]]}
        if deletion["delete"]:
            require_until(lambda: self.call_api("POST", "/v1/rules:batch", deletion, "safety")[0] == 200, 60, "the cuts are deleted")
        require_until(lambda: min(map(self.cluster.get_amps, self.charger_ids[:40])) > 6 and min(map(self.get_metered_amps, range(METER_COUNT))) == 32, 240,
                      "the chargers have their current back")

    def measure_cuts(self, send_traffic):
        """Return the slowest cut by a rule and by a reading, the slowest grid reading, the lease expiries, and the lowest limit under a constant reading."""
        self.wait_until_idle()
        self.statuses, self.grid_delays, self.lowest_amps, self.deadline = set(), [], 32, time.monotonic() + TRAFFIC_SECONDS
        expiry_count, meter_delays = self.cluster.count_lease_expiries(), []
        traffic = threading.Thread(target=send_traffic, args=(self,), daemon=True)
        traffic.start()
        probe = CutProbe(self.cluster, self.charger_ids[:40], 0.5, api=self.api)
        for index in range(1, METER_COUNT):
            time.sleep(max(self.deadline - time.monotonic(), 0) / (METER_COUNT + 1 - index))
            meter_delays.append(self.measure_meter_cut(index))
        time.sleep(max(self.deadline - time.monotonic(), 0))
        rule_delays = [cut_seconds for _, _, _, cut_seconds in probe.stop()]
        traffic.join()
        statuses = sorted(self.statuses)
        self.wait_until_idle()
        return max(rule_delays), max(meter_delays), max(self.grid_delays), self.cluster.count_lease_expiries() - expiry_count, self.lowest_amps, statuses


def make_long_rule(rule_id, scope):
    return {"id": rule_id, "tier": "operator", "scope": scope, "priority": 1, "reason": secrets.token_hex(500)}


def save_rule_batches(scenario):
    body = make_schedule_batch({"chargers": scenario.depot["chargers"][100:CHARGER_COUNT]}, scenario.rule_count)
    scenario.repeat_calls(lambda: scenario.call_api("POST", "/v1/rules:batch", body), interval_seconds=6)


def save_departures(scenario):
    first_time, charger_ids = int(time.time()) + 7 * 86400, scenario.charger_ids[100:]
    departures = [{"id": secrets.token_hex(16), "charger": charger_ids[index % len(charger_ids)], "energy_wh": 10_000 + index,
                   "departure_time": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(first_time + index // len(charger_ids) * 86400))} for index in range(scenario.rule_count)]
    scenario.call_api("POST", "/v1/departures:batch", {"put": departures[:20_000]})


def save_single_rules(scenario):
    charger_ids = itertools.cycle(scenario.charger_ids[100:])

    def save_rule():
        charger_id = next(charger_ids)
        scenario.call_api("PUT", f"/v1/rules/long-{charger_id}", make_long_rule(f"long-{charger_id}", {"charger": charger_id}))

    scenario.repeat_calls(save_rule, 8, 0.08)


def save_fleet_rules(scenario):
    rules = [make_long_rule(f"fleet-{index}", {"fleet": True}) for index in range(500)]
    scenario.call_api("POST", "/v1/rules:batch", {"put": rules})


def edit_depot(scenario):
    """The owner gets all rules of the depot again."""
    scenario.call_api("PUT", f"/v1/depots/{scenario.depot['id']}", {**scenario.depot, "labels": {"edit": secrets.token_hex(4)}}, "admin")


def preview_batches(scenario):
    body = json.dumps({"put": [make_long_rule(f"preview-{index}", {"charger": scenario.charger_ids[-1]}) for index in range(1000)]}).encode()
    scenario.repeat_calls(lambda: scenario.call_api("POST", "/v1/rules:batch?dry_run=true", body), 2)


def read_status(scenario):
    scenario.repeat_calls(lambda: scenario.call_api("GET", f"/v1/depots/{scenario.depot['id']}/status", role="viewer"), 16)


def read_records(scenario):
    paths = itertools.cycle(["/v1/rules?limit=1000", "/v1/audit?limit=1000", "/v1/audit:export", "/v1/sessions", f"/v1/depots/{scenario.depot['id']}/history", "/v1/topology"])
    scenario.repeat_calls(lambda: scenario.call_api("GET", next(paths), role="admin"), 8)


def read_backups(scenario):
    command = ["curl", "--silent", "--output", "/dev/null", "--max-time", str(TRAFFIC_SECONDS), "--header", f"Authorization: Bearer {scenario.cluster.tokens['admin']}",
               f"http://{scenario.api.local_address}/v1/cluster/backup"]
    scenario.repeat_calls(lambda: subprocess.run(command), 2, 0.1)


def cause_records(scenario):
    """Each plug event causes events and energy readings, which a site sends from its spool."""
    demands = itertools.cycle((0, 32))

    def toggle_vehicles():
        amps = next(demands)
        scenario.cluster.call_simulator("POST", "/v1/chargers:batch", {"chargers": [{"id": key, "demand_max_amps": amps} for key in scenario.charger_ids[100:]]})

    scenario.repeat_calls(toggle_vehicles, 1, 0.5)


# The later kinds carry the data that the earlier ones have saved.
TRAFFIC_KINDS = {
    "idle": lambda scenario: None, "records": cause_records, "single-rules": save_single_rules, "edit": edit_depot, "fleet-rules": save_fleet_rules, "status": read_status,
    "previews": preview_batches, "departures": save_departures, "rule-batches": save_rule_batches, "lists": read_records, "backups": read_backups,
}


def start_scenario(cluster, network):
    if network == "uplink":
        cluster.start_all()
        require_until(lambda: cluster.get_owners() == {"d0": "site-d0"}, 60, "the site owns its depot")
        cluster.set_uplink(round_trip_ms=60, kbit_per_second=256, queue_ms=1000)
        # The kernel keeps a connection's least round trip for 5 minutes.
        cluster.kill_nodes(cluster.get_nodes("site"))
        cluster.start_nodes(cluster.get_nodes("site"))
        time.sleep(10)
        return Scenario(cluster, cluster.depots[0], cluster.get_nodes("api")[0], RULE_COUNTS[network])
    cluster.set_zone_links(round_trip_ms=70, loss_percent=1)
    cluster.start_all()
    require_until(lambda: len(set(cluster.get_owners().values())) == 3, 30, "each controller owns a depot")
    api_zone, owner_zone = (zone for zone in (1, 2, 3) if zone != cluster.get_leader().zone)
    depot = next(depot for depot in cluster.depots if cluster.get_owners()[depot["id"]] == f"controller-{owner_zone}")
    return Scenario(cluster, depot, cluster.get_nodes("api")[api_zone - 1], RULE_COUNTS[network])


def check_network(network, kinds):
    def check_cuts(cluster):
        scenario, failed_kinds = start_scenario(cluster, network), []
        for kind in kinds:
            rule_seconds, meter_seconds, grid_seconds, expiry_count, lowest_amps, statuses = scenario.measure_cuts(TRAFFIC_KINDS[kind])
            log_message(f"{network} {kind}: rule {rule_seconds} s, reading {meter_seconds} s, grid reading {grid_seconds} s, "
                        f"{expiry_count} lease expiries, lowest unaffected limit {lowest_amps} A, statuses {statuses}")
            if max(rule_seconds, meter_seconds, grid_seconds) > MAX_CUT_SECONDS or expiry_count > 0 or lowest_amps < 32:
                failed_kinds.append(kind)
        return not failed_kinds, f"kinds with a cut over {MAX_CUT_SECONDS} s or a lost limit on {network}: expected none, actual {failed_kinds}"

    if network == "uplink":
        run_case(check_cuts, [make_metered_depot("d0", site_node=True, offline_percent=100)])
    run_case(check_cuts, [make_metered_depot(f"d{index}") for index in range(3)])


if len(sys.argv) > 1:
    check_network(sys.argv[1], sys.argv[2:] or TRAFFIC_KINDS)
sys.exit(max(subprocess.run(["unshare", "--net", sys.executable, "-u", __file__, network]).returncode for network in RULE_COUNTS))
