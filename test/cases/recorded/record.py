"""Runs a cluster, chargers, a CSMS and clients through faults, and writes OUTPUT_DIRECTORY/record.jsonl for check.py."""

import argparse
import asyncio
import functools
import os
import random
import sys
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from client import Client
from cluster import CSMS_PORT, Cluster
from csms import Csms
from faults import Injector
from fleet import FILLER_PREFIX, MAX_AMPS, compute_cap_amps, is_ocpp, is_uncontrolled, make_fleet, select_depots
from native_charger import NativeCharger
from ocpp_charger import QUEUED_ACTIONS, OcppCharger
from ocpp_harness import start_thread
from record_file import RecordWriter
from testbed import run_scenario, wait_until
from workload import Workload

RECOVERY_TIMEOUT_SECONDS = 120
# Owners report energy, events and the cap history every 2 s, and the records take 3 s more to the record store.
REPORT_SECONDS = 8


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1, help="seed of the load and the faults")
    parser.add_argument("--single-fault-seconds", type=float, default=60, help="length of the phase in which one server fails at a time")
    parser.add_argument("--multiple-fault-seconds", type=float, default=80, help="length of the phases in which several servers fail together")
    parser.add_argument("--skip", action="append", default=[], choices=("majority", "restore"), help="omit the loss of the majority for a lease, or the restore")
    parser.add_argument("--operator-rate", type=float, default=200, help="operator rule changes per second")
    parser.add_argument("--zone-round-trip-ms", type=float, default=20, help="round trip between zones, and to each site")
    parser.add_argument("--zone-loss-percent", type=float, default=0.5, help="packets that are lost in each direction between zones")
    return parser.parse_args()


class Run:
    def __init__(self, options, depots, cluster):
        self.options, self.depots, self.cluster, self.chargers = options, depots, cluster, {}
        self.record = RecordWriter(options.output_directory / "record.jsonl", seed=options.seed)
        self.client = Client(cluster, self.record)
        self.workload = Workload(self.client, self.record, depots, self.chargers, options.seed, options.operator_rate)
        self.injector = Injector(cluster, self.record, self.workload, Csms(CSMS_PORT, self.record))

    def begin_phase(self, name):
        self.record.add_event("phase", name=name)
        print(f"{self.record.get_time():6.1f} s: {name}", flush=True)

    async def start_chargers(self):
        await self.client.call("GET", "/v1/rules")
        await self.client.write("admin", "topology", "", {"depots": self.depots}, "?allow_loosening=true", is_hedged=True)
        entries = [(depot_index, depot, index, charger) for depot_index, depot in enumerate(self.depots) for index, charger in enumerate(depot["chargers"])]
        await asyncio.to_thread(self.cluster.issue_certificates, [charger["id"] for *_, charger in entries if not is_ocpp(charger)])
        created = await self.client.call("POST", "/v1/charger-passwords", {"chargers": [charger["id"] for *_, charger in entries if is_ocpp(charger)]})
        passwords = {entry["charger"]: entry["password"] for entry in created["passwords"]}
        for depot_index, depot, index, charger in entries:
            arguments = (self.cluster, self.record, depot, charger, f"127.2.{depot_index + 1}.{index + 1}", index)
            self.chargers[charger["id"]] = OcppCharger(*arguments, passwords[charger["id"]]) if is_ocpp(charger) else NativeCharger(*arguments)

    async def advance_meters(self):
        while True:
            for charger in self.chargers.values():
                charger.advance_meter()
            await asyncio.sleep(0.25)

    async def are_depots_settled(self):
        await asyncio.sleep(0.5)
        uncontrolled_counts = {depot["id"]: sum(map(is_uncontrolled, depot["chargers"])) for depot in self.depots}
        return all(depot["condition"] in ("ok", "paused", "short") and depot.get("uncontrolled_count", 0) == uncontrolled_counts[depot["id"]]
                   and depot["owner"].startswith("site-") == (depot["id"] in self.cluster.sites)
                   for depot in (await self.client.call("GET", "/v1/depots"))["depots"])

    async def is_billing_delivered(self):
        await asyncio.sleep(0.5)
        is_queued = any(action in QUEUED_ACTIONS for charger in self.chargers.values() for action, _ in list(getattr(charger, "queue", [])))
        return not is_queued and not (await self.client.call("GET", "/v1/billing"))["pending_count"]

    async def inject_faults(self, group):
        self.begin_phase("healthy")
        await asyncio.sleep(10)
        self.begin_phase("single faults")
        for loop in self.injector.list_background_loops():
            group.create_task(loop)
        await self.injector.fail_single_servers(self.options.single_fault_seconds)
        self.begin_phase("multiple faults")
        steps = [step for name, step in (("majority", self.injector.lose_majority), ("restore", self.injector.restore_archive)) if name not in self.options.skip]
        steps += [functools.partial(self.injector.fail_several_servers, self.options.multiple_fault_seconds / 2)] * 2
        for step in self.workload.create_random("steps").sample(steps, len(steps)):
            await step()
        self.workload.is_running = False

    async def is_depot_over_cap(self, depot):
        await asyncio.sleep(0.5)
        return (await self.client.call("GET", f"/v1/depots/{depot['id']}/status"))["condition"] == "over_cap"

    async def delete_unenforceable_caps(self):
        """An uncontrolled charger counts at MAX_AMPS, so a lower cap above it must keep its depot over_cap until the cap is deleted."""
        for depot, charger in ((depot, charger) for depot in self.depots for charger in depot["chargers"] if is_uncontrolled(charger)):
            for rule in await self.client.read_pages(f"/v1/rules?prefix=cap-{depot['id']}-", "rules"):
                if rule["scope"].get("circuit", "root") in ("root", charger["circuit"]) and compute_cap_amps(depot, rule) < MAX_AMPS:
                    await wait_until(functools.partial(self.is_depot_over_cap, depot), RECOVERY_TIMEOUT_SECONDS, f"{rule['id']} keeps its depot over_cap")
                    await self.client.write(rule["tier"], "rules", rule["id"], None, is_hedged=True)

    async def record_final_limits(self):
        await self.delete_unenforceable_caps()
        await wait_until(self.are_depots_settled, RECOVERY_TIMEOUT_SECONDS, "every depot has recovered")
        await wait_until(self.is_billing_delivered, RECOVERY_TIMEOUT_SECONDS, "the chargers and the outbox have no billing message left")
        for rule in [rule for prefix in ("window-", "daily-") for rule in await self.client.read_pages(f"/v1/rules?prefix={prefix}", "rules")]:
            await self.client.write("utility", "rules", rule["id"], None, is_hedged=True)
        self.workload.are_meters_running = False
        await asyncio.sleep(15)
        for depot in self.depots:
            await self.client.read("final_status", f"/v1/depots/{depot['id']}/status", lambda body: {"chargers": body["chargers"]}, depot=depot["id"])
        for depot in select_depots(self.depots, "planned"):
            await self.workload.read_readiness(depot)

    async def record_stored_data(self):
        for charger in self.chargers.values():
            if charger.stay:
                charger.unplug_vehicle()
        await wait_until(self.is_billing_delivered, RECOVERY_TIMEOUT_SECONDS, "the last billing messages are delivered")
        await asyncio.sleep(REPORT_SECONDS)
        for name, path, field in (("rules", "/v1/rules?limit=1000", "rules"), ("departures", "/v1/departures?limit=1000", "departures"),
                                  ("audit", "/v1/audit:export?limit=1000", "entries"), ("sessions", "/v1/sessions?limit=500", "sessions"),
                                  *((state, f"/v1/billing/messages?state={state}", "messages") for state in ("rejected", "possibly_duplicated"))):
            self.record.add_event("stored", name=name, items=[
                item for item in await self.client.read_pages(path, field) if not str(item.get("subject", item.get("id"))).startswith(FILLER_PREFIX)])
        for depot in self.depots:
            self.record.add_event("cap_history", depot=depot["id"], items=(await self.client.call("GET", f"/v1/depots/{depot['id']}/history"))["intervals"])
            self.record.add_event("energy", depot=depot["id"], energy_wh=(await self.client.call("GET", f"/v1/depots/{depot['id']}/energy"))["summary"]["energy_wh"])

    async def run_phases(self):
        await self.start_chargers()
        start_thread(self.client.follow_events)
        self.cluster.start_archiver()
        self.metering = asyncio.create_task(self.advance_meters())
        await wait_until(self.are_depots_settled, RECOVERY_TIMEOUT_SECONDS, "every charger is set up")
        for charger in self.chargers.values():
            charger.plug_vehicle()
        self.meters = asyncio.gather(*(self.workload.report_base_load(depot) for depot in select_depots(self.depots, "metered")))
        async with asyncio.TaskGroup() as group:
            for loop in self.workload.list_loops():
                group.create_task(loop)
            await self.inject_faults(group)
        self.begin_phase("recovery")
        await self.record_final_limits()
        self.begin_phase("reports")
        await self.record_stored_data()
        self.begin_phase("end")

    async def record_run(self):
        """A failure is recorded, and the checker reports it."""
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(160))
        threading.excepthook = lambda failure: self.record.add_event("failure", detail="".join(traceback.format_exception(failure.exc_value)))
        try:
            await self.run_phases()
        except Exception:
            self.record.add_event("failure", detail=traceback.format_exc())
            for path in ("/v1/cluster", "/v1/billing", *(f"/v1/depots/{depot['id']}/status" for depot in self.depots)):
                await self.client.read("diagnosis", path, resource=path)
        for task in (task for charger in self.chargers.values() for task in getattr(charger, "tasks", []) if task.done()):
            self.record.add_event("failure", detail="".join(traceback.format_exception(task.exception())))
        for node in self.cluster.nodes:
            if node.process.poll() not in (None, 0, -9):
                self.record.add_event("failure", detail=f"{node.name} has exited with code {node.process.returncode}")
        self.record.close()


def main():
    options, depots = parse_arguments(), make_fleet()
    os.environ["KEEP_DIRECTORY"] = str(options.output_directory.resolve())
    random.seed(options.seed)
    sys.setswitchinterval(0.001)
    run_scenario(lambda cluster: Run(options, depots, cluster).record_run(), controller_count=3,
                 create_cluster=functools.partial(Cluster, depots, options.zone_round_trip_ms / 1000, options.zone_loss_percent / 100))


if __name__ == "__main__":
    main()
