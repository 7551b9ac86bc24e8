"""A cap that holds at an online site must read enforced, and the site must serve its OCPP charger, also over a slow uplink.

The uplink has a round trip of 1.3 s. nftables redirects it to a relay, because the kernel may lack netem. With --control, it has 0.7 s.
"""

import asyncio
import subprocess
import time
from contextlib import suppress

from record_cluster import IS_CONTROL, PORT, run_scenario, start_task, wait_until
from record_devices import NativeCharger, OcppStation

RELAY_PORT, RELAY_SOURCE_HOST, ROUND_TRIP_SECONDS = 22010, "127.6.0.1", 0.7 if IS_CONTROL else 1.3


async def relay_bytes(reader, writer, delay_seconds):
    async def write_chunks():
        with suppress(OSError):
            while (chunk := await queue.get())[1]:
                await asyncio.sleep(chunk[0] - time.monotonic())
                writer.write(chunk[1])
        writer.transport.abort()

    queue = asyncio.Queue()
    start_task(write_chunks())
    with suppress(OSError):
        while data := await reader.read(65536):
            queue.put_nowait((time.monotonic() + delay_seconds, data))
    queue.put_nowait((0, b""))


async def delay_uplinks(cluster, round_trip_seconds):
    async def serve_connection(reader, writer):
        try:
            store_reader, store_writer = await asyncio.open_connection(writer.get_extra_info("sockname")[0], PORT, local_addr=(RELAY_SOURCE_HOST, 0))
        except OSError:
            return writer.transport.abort()
        await asyncio.gather(relay_bytes(reader, store_writer, round_trip_seconds / 2), relay_bytes(store_reader, writer, round_trip_seconds / 2))

    rules = ""
    for store in cluster.get_nodes("store"):
        await asyncio.start_server(serve_connection, store.host, RELAY_PORT)
        rules += f"ip saddr 127.1.4.0/24 ip daddr {store.host} tcp dport {PORT} dnat to {store.host}:{RELAY_PORT}; "
    subprocess.run(["nft", f"table ip relay {{ chain output {{ type nat hook output priority -100; {rules}}}; }}"], check=True)


async def run_test(cluster):
    async def is_site_owner():
        return any(depot.get("owner") == site.name for depot in (await cluster.call_api("GET", "/v1/depots"))["depots"])

    site = cluster.find_node("site-north")
    await cluster.stop_node(site)
    await delay_uplinks(cluster, ROUND_TRIP_SECONDS)
    cluster.start_node(site)
    chargers = [{"id": "van-1", "circuit": "main", "max_amps": 32}, {"id": "bus-1", "circuit": "main", "max_amps": 32, "protocol": "ocpp", "ocpp": {"trust": "leased"}}]
    depot = {"id": "north", "site_node": True, "offline_percent": 100, "circuits": [{"id": "main", "rating_amps": 100}], "chargers": chargers}
    await cluster.call_api("PATCH", "/v1/topology?allow_loosening=true", {"depots": [depot]})
    await wait_until(is_site_owner, 60, "the site owns the depot", 0.3)
    cluster.issue_certificates(["van-1"])
    van = NativeCharger(cluster, "van-1", nodes=[site], requests_standby=False)
    bus = OcppStation(cluster, "bus-1", (await cluster.create_passwords(["bus-1"]))["bus-1"], nodes=[site])
    for device in (van, bus):
        device.plug_vehicle(vehicle=device.id)
        await cluster.call_api("PUT", f"/v1/rules/{device.id}", {"tier": "safety", "scope": {"charger": device.id}, "max_amps": 10})
    await asyncio.sleep(40)
    status = (await cluster.call_api("GET", "/v1/rules/van-1/status?wait=enforced&timeout=8s"))["status"]
    print("problems:", (await cluster.call_api("GET", "/v1/cluster"))["problems"], "condition:", (await cluster.call_api("GET", "/v1/depots"))["depots"][0]["condition"])
    return (van.amps, status, bus.amps) == (10, "enforced", 10), f"expected 10 A at both chargers and enforced; native: {van.amps} A and {status}, OCPP: {bus.amps} A"


run_scenario(run_test, site_depot_ids=["north"])
