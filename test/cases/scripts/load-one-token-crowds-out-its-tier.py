"""One operator floods an api node with single writes on 1,500 connections, while another saves five rules a second there and at another node.

The zones are 20 ms apart at 2 Mbit/s. The second operator must get no 429, and each of its writes must take at most 1 s.
"""

import asyncio
import itertools
import json
import secrets
import threading
import time
from collections import Counter

from limits_network import SetupError, log_message, make_depot, run_case, send_request

CONNECTION_COUNT, DURATION_SECONDS, SETTLE_SECONDS = 1500, 16, 6


async def send_flood(cluster, api, counts):
    deadline = time.monotonic() + DURATION_SECONDS

    async def use_connection(index):
        reader, writer = await asyncio.open_connection(*api.local_address.split(":"))
        while time.monotonic() < deadline:
            body = json.dumps({"tier": "operator", "scope": {"charger": f"d0-{index % 60}"}, "max_amps": 40, "reason": secrets.token_hex(50)})
            writer.write(f"PUT /v1/rules/flood-{index} HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer {cluster.tokens['operator']}\r\n"
                         f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            header = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(header.lower().split(b"content-length: ")[1].split(b"\r")[0]))
            counts[status := int(header[9:12])] += 1
            await asyncio.sleep(0.05 if status == 429 else 0)
        writer.close()

    await asyncio.gather(*map(use_connection, range(CONNECTION_COUNT)))


def check_second_operator(cluster):
    cluster.set_zone_links(round_trip_ms=20, kbit_per_second=2000)
    cluster.start_all()
    status, created = cluster.call_api("POST", "/v1/tokens", {"id": "second", "role": "operator"})
    if status // 100 != 2:
        raise SetupError(f"the token got status {status}: {created}")
    api, flood_counts, results = cluster.get_nodes("api")[cluster.get_leader().zone - 1], Counter(), []
    flood = threading.Thread(target=asyncio.run, args=(send_flood(cluster, api, flood_counts),))
    rule = {"tier": "operator", "scope": {"charger": "d1-0"}, "max_amps": 40}
    addresses = itertools.cycle([api.local_address, next(node for node in cluster.get_nodes("api") if node is not api).local_address])
    flood.start()
    time.sleep(SETTLE_SECONDS)
    while flood.is_alive():
        start_time = time.monotonic()
        results.append((send_request(next(addresses), "PUT", "/v1/rules/second", rule, created["token"])[0], round(time.monotonic() - start_time, 2)))
        time.sleep(0.2)
    log_message("statuses of the flood:", dict(flood_counts), "and the slowest write of the second operator:", max(seconds for _, seconds in results))
    if not flood_counts[429]:
        raise SetupError("the flood has caused no overload")
    failed_count = sum(status != 200 or seconds > 1 for status, seconds in results)
    return failed_count == 0, f"refused or late writes of the second operator: expected 0, actual {failed_count} of {len(results)}"


run_case(check_second_operator, [make_depot(f"d{index}", 60) for index in range(2)])
