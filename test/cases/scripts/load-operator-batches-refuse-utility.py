"""A utility saves 1,000 rules a second on 200 connections to one api node, while three operators send batches to another.

The zones are 70 ms apart, at 10 Mbit/s. The writes of one tier must cause no 429 for a higher one. --control leaves the batches out.
"""

import asyncio
import json
import threading
import time
from collections import Counter

from limits_network import IS_CONTROL, log_message, make_depot, make_schedule_batch, run_case

DEPOTS = [make_depot(f"d{index}", 120) for index in range(6)]
WRITES_PER_SECOND, CONNECTION_COUNT, DURATION_SECONDS, BATCH_DELAY_SECONDS, BATCH_RULE_COUNT = 1000, 200, 24, 4, 28_800


async def send_utility_writes(cluster, api):
    """Return the number of responses by status."""
    counts, start_time, numbers = Counter(), time.monotonic(), iter(range(WRITES_PER_SECOND * DURATION_SECONDS))

    async def use_connection():
        reader, writer = await asyncio.open_connection(*api.local_address.split(":"))
        for number in numbers:
            await asyncio.sleep(start_time + number / WRITES_PER_SECOND - time.monotonic())
            body = json.dumps({"tier": "utility", "scope": {"charger": f"d{number % 6}-{number // 6 % 60}"}, "max_amps": 40 + number % 7})
            writer.write(f"PUT /v1/rules/utility-{number % 360} HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer {cluster.tokens['utility']}\r\n"
                         f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            header = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(header.lower().split(b"content-length: ")[1].split(b"\r")[0]))
            counts[int(header[9:12])] += 1
        writer.close()

    await asyncio.gather(*(use_connection() for _ in range(CONNECTION_COUNT)))
    return counts


def check_refusals(cluster):
    cluster.set_zone_links(round_trip_ms=70, kbit_per_second=10_000)
    cluster.start_all()
    time.sleep(3)
    operator_api = cluster.get_nodes("api")[cluster.get_leader().zone - 1]
    utility_api, batch_counts = next(api for api in cluster.get_nodes("api") if api is not operator_api), Counter()

    def send_batches(body):
        time.sleep(BATCH_DELAY_SECONDS)
        while True:
            batch_counts[status := cluster.call_api("POST", "/v1/rules:batch", body, "operator", operator_api)[0]] += 1
            time.sleep(status != 200)

    for body in [] if IS_CONTROL else [make_schedule_batch(depot, BATCH_RULE_COUNT) for depot in DEPOTS[:3]]:
        threading.Thread(target=send_batches, args=(body,), daemon=True).start()
    counts = asyncio.run(send_utility_writes(cluster, utility_api))
    log_message("statuses of the utility:", dict(counts), "and of the operators:", dict(batch_counts))
    return not counts[429], f"utility writes with 429: expected 0, actual {counts[429]} of {counts.total()}, beside {batch_counts[429]} refused batches of operators"


run_case(check_refusals, DEPOTS)
