"""The faults of servers, sites, links and the CSMS. Each is recorded once it has been repaired.

Its record has `start` and `end`, between which it may have had an effect, and `active`, within which it certainly had.
"""

import asyncio
import json
import shutil
import signal
import time
from contextlib import AsyncExitStack, asynccontextmanager

import csms
from cluster import ZONE_COUNT
from fleet import select_depots
from testbed import PORT

PAST_LEASE_SECONDS = 38


class Injector:
    def __init__(self, cluster, record, workload, billing_server):
        self.cluster, self.record, self.workload, self.client, self.billing_server = cluster, record, workload, workload.client, billing_server
        self.site_locks = {depot_id: asyncio.Lock() for depot_id in cluster.sites}

    async def inject_fault(self, name, seconds, *effects, **subjects):
        start_time = self.record.get_time()
        async with AsyncExitStack() as stack:
            for effect in effects:
                await stack.enter_async_context(effect)
            active_time = self.record.get_time()
            await asyncio.sleep(seconds)
            active = [active_time, self.record.get_time()]
        self.record.add_event("fault", name=name, start=start_time, end=self.record.get_time(), active=active, **subjects)

    async def wait_until_healthy(self):
        """Wait until each store has caught up, so that the next fault is the only one."""
        deadline = time.monotonic() + 90
        while problems := [problem for problem in (await self.client.call("GET", "/v1/cluster")).get("problems") or [] if "site" not in problem and "remote" not in problem]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the cluster has problems 90 s after a repair: {problems}")
            await asyncio.sleep(0.5)

    async def draw_node(self, generator, role):
        if role == "store" and generator.random() < 0.6:
            return await self.cluster.get_store_leader()
        return generator.choice(self.cluster.get_nodes(role))

    def create_effect(self, action, nodes):
        return {"kill": lambda: self.cluster.stop_nodes(nodes), "terminate": lambda: self.cluster.stop_nodes(nodes, signal.SIGTERM),
                "pause": lambda: self.cluster.pause_nodes(nodes), "isolate": lambda: self.cluster.isolate_nodes(nodes),
                "mute": lambda: self.cluster.isolate_nodes(nodes, is_one_way=True), "throttle": lambda: self.cluster.throttle_nodes(nodes)}[action]()

    async def fail_single_servers(self, seconds):
        generator, deadline = self.workload.create_random("single"), time.monotonic() + seconds
        while time.monotonic() < deadline:
            node = await self.draw_node(generator, generator.choice(("store", "store", "controller", "controller", "gateway", "gateway", "api")))
            action = generator.choice(("kill", "kill", "pause", "isolate", "terminate", "throttle"))
            await self.inject_fault(action, generator.uniform(1, 5), self.create_effect(action, [node]), scope="single", nodes=[node.name])
            await self.wait_until_healthy()
            await asyncio.sleep(2)

    @asynccontextmanager
    async def wipe_store(self, store):
        async with self.cluster.stop_nodes([store]):
            shutil.rmtree(self.cluster.get_data_directory(store))
            self.cluster.clear_runtime_directory(store)
            yield

    async def fail_several_servers(self, seconds):
        generator, deadline = self.workload.create_random(f"several {self.record.get_time() // 60}"), time.monotonic() + seconds
        servers = [node for node in self.cluster.nodes if node.role != "site"]
        while time.monotonic() < deadline:
            action, zone = generator.choice(("kill", "pause", "isolate", "mute", "throttle")), generator.randrange(ZONE_COUNT)
            name, nodes = generator.choice((
                (f"{action} one node of each role", [await self.draw_node(generator, role) for role in ("store", "controller", "gateway", "api")]),
                (f"{action} a zone", [node for node in servers if self.cluster.get_zone(node) == zone]),
                (f"{action} all controllers", self.cluster.get_nodes("controller")), (f"{action} all gateways", self.cluster.get_nodes("gateway")),
                (f"{action} two stores", generator.sample(self.cluster.get_nodes("store"), 2)),
                ("wipe a store", [await self.draw_node(generator, "store")]), ("kill all servers", servers)))
            effect = self.wipe_store(nodes[0]) if name == "wipe a store" else self.create_effect(name.split()[0], nodes)
            await self.inject_fault(name, generator.uniform(1, 8), effect, scope="several", nodes=[node.name for node in nodes])
            await self.wait_until_healthy()
            await asyncio.sleep(generator.uniform(1, 4))

    async def lose_majority(self):
        stores = self.workload.create_random("majority").sample(self.cluster.get_nodes("store"), 2)
        await self.inject_fault("lose the majority", PAST_LEASE_SECONDS, self.cluster.stop_nodes(stores), scope="majority", nodes=[node.name for node in stores])
        await self.wait_until_healthy()

    async def restore_archive(self):
        """Destroy all stores and follow docs/backup.md. No edit is under way, and every site is back before the confirmation."""
        stores = self.cluster.get_nodes("store")
        async with self.workload.edit_lock, AsyncExitStack() as stack:
            await asyncio.sleep(3)
            start_time = self.record.get_time()
            async with self.cluster.stop_nodes(stores):
                stop_time = self.record.get_time()
                self.cluster.archiver.kill()
                for store in stores:
                    shutil.rmtree(self.cluster.get_data_directory(store))
                    self.cluster.clear_runtime_directory(store)
                members = [f"--member={store.name}={store.host}:{PORT}={self.cluster.get_data_directory(store)}" for store in stores]
                output = await asyncio.to_thread(self.cluster.run_command, "cluster", "restore", self.cluster.directory / "archive", "--confirm-stopped", "--json", *members)
                self.cluster.tokens["recovery"] = json.JSONDecoder().raw_decode(output)[0]["token"]
                active = [stop_time, self.record.get_time()]
            recovery = await self.repeat_lost_writes()
            try:
                await asyncio.gather(*(stack.enter_async_context(lock) for lock in self.site_locks.values()))
                await self.confirm_restore()
            finally:
                self.record.add_event("fault", name="restore", scope="restore", start=start_time, end=self.record.get_time(), active=active, **recovery)

    async def repeat_lost_writes(self):
        while "recovery" not in (status := await self.client.call("GET", "/v1/cluster", role="recovery")):
            await asyncio.sleep(0.2)
        for write in list(self.client.saved_writes.values()):
            if write["version"] > status["recovery"]["recovered_revision"]:
                await self.client.write("recovery", write["collection"], write["id"], write["value"])
        await self.client.call("POST", "/v1/tokens:enable", {"all": True}, role="recovery")
        return {"recovered_revision": status["recovery"]["recovered_revision"]}

    async def confirm_restore(self):
        deadline = time.monotonic() + 60
        while unused := [key for key in (await self.client.call("GET", "/v1/cluster/recovery"))["node_keys"] if not key.get("in_use")]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"60 s after a restore, the store sees no use of the keys {unused}")
            await asyncio.sleep(1)
        await self.client.call("POST", "/v1/cluster/confirm", role="recovery")
        await asyncio.sleep(3)
        await self.client.call("POST", "/v1/cluster/attest", {"all": True}, role="recovery")
        for queue in (await self.client.call("GET", "/v1/billing"))["queues"]:
            await self.client.call("POST", "/v1/billing/changes", {"action": "release", "charger": queue["charger"]})

    @asynccontextmanager
    async def restart_site_later(self, site):
        await asyncio.sleep(12)
        async with self.cluster.stop_nodes([site]):
            await asyncio.sleep(1)
        yield

    @asynccontextmanager
    async def send_chargers_away_and_back(self, generator, depot):
        """Most chargers lose their running site for 11 to 22 s. Some then reboot, and reach only the site again."""
        site, chargers = self.cluster.sites[depot["id"]], depot["chargers"][generator.randrange(2):]
        async with self.cluster.drop_packets(self.list_source_hosts(chargers), [site.host]):
            await asyncio.sleep(generator.uniform(11, 22))
        returning = generator.sample(chargers, 2)
        async with self.cluster.drop_packets(self.list_source_hosts(returning), [node.host for node in self.cluster.get_nodes("gateway")]):
            self.workload.chargers[returning[0]["id"]].reboot_device()
            yield

    def list_source_hosts(self, chargers):
        return [self.workload.chargers[charger["id"]].source_host for charger in chargers]

    async def fail_site(self, depot):
        generator, site = self.workload.create_random(f"site {depot['id']}"), self.cluster.sites[depot["id"]]
        gateway_hosts, charger_hosts = [node.host for node in self.cluster.get_nodes("gateway")], self.list_source_hosts(depot["chargers"])
        while self.workload.is_running:
            # Each fault is a name, whether the site goes on serving its chargers, and the effects.
            name, is_serving, create_effects = generator.choice((
                *2 * [("cut the uplink", True, lambda: [self.cluster.isolate_nodes([site]), self.cluster.drop_packets(charger_hosts, gateway_hosts)])],
                ("isolate", True, lambda: [self.cluster.isolate_nodes([site])]), ("mute", True, lambda: [self.cluster.isolate_nodes([site], is_one_way=True)]),
                ("isolate with half of the chargers", False, lambda: [self.cluster.isolate_nodes([site]), self.cluster.drop_packets(charger_hosts[::2], [site.host])]),
                *2 * [("isolate and lose chargers", False, lambda: [self.cluster.isolate_nodes([site]), self.send_chargers_away_and_back(generator, depot)])],
                ("restart in an outage", False, lambda: [self.cluster.isolate_nodes([site]), self.restart_site_later(site)]),
                *((action, False, lambda action=action: [self.create_effect(action, [site])]) for action in ("kill", "pause", "terminate"))))
            async with self.site_locks[depot["id"]]:
                if self.workload.is_running:
                    await self.inject_fault(name, generator.choice((1, 4, 9, 14, PAST_LEASE_SECONDS, 50)), *create_effects(), scope="site", depot=depot["id"], is_serving=is_serving)
            await self.workload.sleep(generator.choice((1, 5, 20, 40)))

    @asynccontextmanager
    async def degrade_link(self, generator, charger):
        charger.uplink_loss, charger.downlink_loss, charger.jitter_seconds = generator.choice(((1, 0, 0), (0, 1, 0), (0.3, 0.3, 0.3), (0, 0, 3)))
        yield
        charger.uplink_loss = charger.downlink_loss = charger.jitter_seconds = 0

    @asynccontextmanager
    async def reboot_charger(self, charger):
        charger.reboot_device()
        yield

    async def fail_chargers(self, depot):
        generator, node_hosts = self.workload.create_random(f"links {depot['id']}"), [node.host for node in self.cluster.nodes]
        while self.workload.is_running:
            name, seconds = generator.choice(("cut", "cut", "reboot", "reboot", "degrade", "degrade", "cut all")), generator.choice((2, 5, 10, PAST_LEASE_SECONDS))
            chargers = depot["chargers"] if name == "cut all" else [generator.choice(depot["chargers"])]
            device = self.workload.chargers[chargers[0]["id"]]
            if name == "reboot":
                effect, seconds = self.reboot_charger(device), 0
            elif name == "degrade" and hasattr(device, "uplink_loss"):
                effect = self.degrade_link(generator, device)
            else:
                effect = self.cluster.drop_packets(self.list_source_hosts(chargers), node_hosts)
            await self.inject_fault(name, seconds, effect, scope="link", depot=depot["id"], chargers=[charger["id"] for charger in chargers])
            await self.workload.sleep(generator.uniform(2, 25))

    @asynccontextmanager
    async def set_csms_fault(self, fault):
        self.billing_server.fault = fault
        yield
        self.billing_server.fault = None

    async def fail_csms(self):
        generator = self.workload.create_random("csms")
        while self.workload.is_running:
            fault = generator.choice((*csms.FAULTS, "down"))
            await self.inject_fault(fault, generator.uniform(3, 30), self.set_csms_fault(fault), scope="csms")
            await self.workload.sleep(generator.uniform(3, 20))

    def list_background_loops(self):
        depots = self.workload.depots
        return [*(self.fail_site(depot) for depot in depots if depot.get("site_node") and depot["labels"]["kind"] != "uplink-probe"),
                *(self.fail_chargers(depot) for depot in select_depots(depots, "plain", "edited", "metered", "planned")), self.fail_csms()]
