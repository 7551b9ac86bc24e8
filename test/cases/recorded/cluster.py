"""The testbed's cluster with site nodes, OCPP listeners, zones and partitions. It must run in a private network namespace."""

import asyncio
import itertools
import os
import signal
import subprocess
import sys
from contextlib import asynccontextmanager
from pathlib import Path

import testbed
import zones
from fleet import SITE_HOST_PREFIX, SLOW_UPLINK_KBIT_PER_SECOND, has_slow_uplink

OCPP_PORT, CSMS_PORT, ZONE_COUNT = 22002, 22003, 3
THROTTLE_INTERVAL_SECONDS = 0.02


def start_process(arguments, **options):
    """The process ends with the calling thread."""
    return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *arguments], **options)


class Cluster(testbed.Cluster):
    def __init__(self, depots, round_trip_seconds, loss_probability, *arguments):
        super().__init__(*arguments)
        self.sites, self.partition_numbers = {}, itertools.count()
        self.ca_file = str(self.directory / "cluster/charger-issuer/gateway-ca.crt")
        self.api_urls = [f"http://{node.host}:{testbed.PORT}" for node in self.get_nodes("api")]
        self.tokens = {path.stem: path.read_text().strip() for path in (self.directory / "cluster/tokens").glob("*.token")}
        for index, depot in enumerate(depot for depot in depots if depot.get("site_node")):
            self.add_site(depot["id"], index)
        for node in self.get_nodes("gateway") + self.get_nodes("site"):
            node.extra_arguments += ["--ocpp-listen", f"{node.host}:{OCPP_PORT}", "--csms", f"ws://127.0.0.1:{CSMS_PORT}/ocpp"]
        if round_trip_seconds or loss_probability:
            self.route_between_zones(round_trip_seconds, loss_probability, [self.sites[depot["id"]].host for depot in depots if has_slow_uplink(depot)])

    def add_site(self, depot_id, index):
        node = self.sites[depot_id] = testbed.Node("site", 0, index)
        node.name, node.host = f"site-{depot_id}", f"{SITE_HOST_PREFIX}{index + 1}"
        node.extra_arguments += ["--lock-dir", self.directory / "cluster" / node.name / "lock"]
        self.run_command("init", "site", depot_id, "--hosts", f"{depot_id}.example.com", "--output-dir", self.directory / "cluster")
        (self.directory / "cluster" / node.name / "lock").mkdir()
        self.nodes.append(node)

    def get_zone(self, node):
        """Each site is a zone of its own."""
        return node.name if node.role == "site" else self.get_nodes(node.role).index(node) % ZONE_COUNT

    def route_between_zones(self, round_trip_seconds, loss_probability, slow_hosts):
        self.forwarder = start_process([sys.executable, "-B", zones.__file__, *map(str, (round_trip_seconds, loss_probability, SLOW_UPLINK_KBIT_PER_SECOND)), *slow_hosts], stdout=subprocess.PIPE)
        self.forwarder.stdout.readline()
        for setting in ("accept_local", "route_localnet"):
            Path(f"/proc/sys/net/ipv4/conf/{zones.DEVICE_NAME}/{setting}").write_text("1")
        commands = [f"link set {zones.DEVICE_NAME} up txqueuelen 20000", f"route add default dev {zones.DEVICE_NAME} table 7"]
        commands += [f"rule add pref 20 iif lo from {source.host} to {destination.host} lookup 7"
                     for source, destination in itertools.permutations(self.nodes, 2) if self.get_zone(source) != self.get_zone(destination)]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)

    def record_amps(self):
        """The chargers write their own record, which needs no samples."""

    @asynccontextmanager
    async def drop_packets(self, source_hosts, destination_hosts, is_one_way=False):
        """Discard the packets silently, which set_partition does not."""
        table = f"table inet partition{next(self.partition_numbers)}"
        pairs = [(source_hosts, destination_hosts)] + ([] if is_one_way else [(destination_hosts, source_hosts)])
        rules = "".join(f"ip saddr {{ {', '.join(sources)} }} ip daddr {{ {', '.join(destinations)} }} drop; " for sources, destinations in pairs)
        await asyncio.to_thread(subprocess.run, ["nft", f"{table} {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"], check=True)
        try:
            yield
        finally:
            await asyncio.to_thread(subprocess.run, ["nft", f"delete {table}"], check=True)

    def isolate_nodes(self, nodes, is_one_way=False):
        """Cut the nodes off from all other nodes. Chargers and clients still reach them."""
        return self.drop_packets([node.host for node in nodes], [node.host for node in self.nodes if node not in nodes], is_one_way)

    @asynccontextmanager
    async def stop_nodes(self, nodes, signal_number=signal.SIGKILL):
        for node in nodes:
            if node.process.poll() is not None:
                raise RuntimeError(f"{node.name} has exited by itself with code {node.process.returncode}")
        await asyncio.gather(*(self.stop_node(node, signal_number) for node in nodes))
        yield
        for node in nodes:
            self.start_node(node)

    @asynccontextmanager
    async def pause_nodes(self, nodes):
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)
        yield
        for node in nodes:
            node.process.send_signal(signal.SIGCONT)

    @asynccontextmanager
    async def throttle_nodes(self, nodes):
        """Let the nodes run for one THROTTLE_INTERVAL_SECONDS of every three."""
        async def alternate_signals():
            for signal_number in itertools.cycle((signal.SIGSTOP, signal.SIGSTOP, signal.SIGCONT)):
                for node in nodes:
                    node.process.send_signal(signal_number)
                await asyncio.sleep(THROTTLE_INTERVAL_SECONDS)

        async with self.pause_nodes(nodes):
            task = asyncio.create_task(alternate_signals())
            yield
            task.cancel()

    def get_data_directory(self, store):
        return self.directory / "cluster" / store.name / "data"

    def make_client_environment(self, token):
        return {**os.environ, "AMPGRANT_API_URL": ",".join(self.api_urls), "AMPGRANT_TOKEN": token}

    def start_archiver(self):
        with open(self.directory / "archiver.log", "ab") as log:
            self.archiver = start_process([self.binary, "cluster", "backup", "--follow", self.directory / "archive"],
                                          env=self.make_client_environment(self.token), stdout=log, stderr=log)
