"""An archiver whose link carries 4 Mbit/s must catch up after one large batch of rules, once the cluster is idle.

A relay limits the responses of an api node to that rate. With --control, it allows 40 Mbit/s.
"""

import asyncio
import os
import socket
import subprocess
import time
import uuid
from contextlib import suppress

from record_cluster import IS_CONTROL, PORT, run_scenario, wait_until

BYTES_PER_SECOND, RELAY_PORT, RULE_COUNT, TIMEOUT_SECONDS = (40 if IS_CONTROL else 4) * 125_000, 22010, 60_000, 90


class Relay:
    """All connections share one rate."""

    def __init__(self, host):
        self.host, self.free_time, self.byte_count = host, 0, 0

    async def copy_bytes(self, reader, writer, is_limited):
        with suppress(OSError):
            while data := await reader.read(16384):
                if is_limited:
                    self.free_time = max(self.free_time, time.monotonic() - 0.01) + len(data) / BYTES_PER_SECOND
                    self.byte_count += len(data)
                    await asyncio.sleep(self.free_time - time.monotonic())
                writer.write(data)
                await writer.drain()
        writer.transport.abort()

    async def serve_connection(self, reader, writer):
        api_reader, api_writer = await asyncio.open_connection(self.host, PORT)
        api_writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        await asyncio.gather(self.copy_bytes(reader, api_writer, False), self.copy_bytes(api_reader, writer, True))


async def run_test(cluster):
    async def is_archived(version):
        result = await asyncio.to_thread(subprocess.run, [cluster.binary, "cluster", "restore", archive, "--member", f"store-1=127.0.0.1:1={cluster.directory / 'restored'}", "--json"],
                                         capture_output=True, text=True)
        return any(line.split()[0] == '"source_revision":' and int(line.split()[1].rstrip(",")) >= version for line in result.stdout.splitlines() if line.strip())

    relay, archive = Relay(cluster.get_nodes("api")[0].host), cluster.directory / "archive"
    await asyncio.start_server(relay.serve_connection, "127.0.0.1", RELAY_PORT)
    version = (await cluster.call_api("PUT", "/v1/topology", {"depots": [{"id": f"depot-{index}", "circuits": [{"id": "main", "rating_amps": 100}],
                                                                          "chargers": [{"id": f"charger-{index}", "circuit": "main", "max_amps": 32}]} for index in range(20)]}))["version"]
    with open(cluster.directory / "archiver.log", "w") as log_file:
        archiver = subprocess.Popen([cluster.binary, "cluster", "backup", "--follow", archive, "--api-url", f"http://127.0.0.1:{RELAY_PORT}"],
                                    env={**os.environ, "AMPGRANT_TOKEN": cluster.tokens["admin"]}, stderr=log_file)
    try:
        await wait_until(lambda: is_archived(version), 30, "the archive has the topology", 1)
        await cluster.call_api("POST", "/v1/rules:batch", {"put": [
            {"id": str(uuid.uuid4()), "tier": "operator", "scope": {"charger": f"charger-{index % 20}"}, "max_amps": 20, "reason": "the schedule of the coming week"} for index in range(RULE_COUNT)]})
        version = (await cluster.call_api("PUT", "/v1/rules/cut", {"tier": "safety", "scope": {"depot": "depot-0"}, "max_amps": 10}))["version"]
        start_time = time.monotonic()
        has_caught_up = await wait_until(lambda: is_archived(version), TIMEOUT_SECONDS, interval_seconds=3)
    finally:
        archiver.kill()
    print((cluster.directory / "archiver.log").read_text()[-600:])
    return has_caught_up, (f"after {time.monotonic() - start_time:.0f} s the archive {'has' if has_caught_up else 'still lacks'} the safety cap; the link has carried "
                           f"{relay.byte_count / 1e6:.1f} MB, and the archive has {sum(path.stat().st_size for path in archive.iterdir()) / 1e6:.1f} MB")


run_scenario(run_test, store_count=1, controller_count=1, gateway_count=1)
