"""A daily total whose window opens at a daylight-saving change is divided by demand before its start.

$ZONEINFO holds a zone that moves forward by an hour at a full minute, 60 to 120 s from now. The window opens at the
local time just after that change, as 03:00 does in Europe/Berlin. Three vehicles need 18 A of a total of 21 A, and
three more depots are idle. One of the three chargers is cut off 8 s before the start.
--control uses a zone that has the later offset all along.
"""

import asyncio
import os
import struct
import time

from grants_support import IS_CONTROL
from testbed import Cluster, make_depot, run_scenario, wait_until

START_TIME, ZONE_NAME = int(time.time()) // 60 * 60 + 120, "Test/Spring"
start_node = Cluster.start_node


def start_node_with_zone(cluster, node):
    zone_file = cluster.directory / "zoneinfo" / ZONE_NAME
    if not zone_file.exists():
        zone_file.parent.mkdir(parents=True)
        zone_file.write_bytes(b"TZif" + bytes(16) + struct.pack(">6l2l2B", 0, 0, 0, 2, 2, 8, 0, START_TIME, 0, 1)
                              + struct.pack(">lBBlBB", 7200 if IS_CONTROL else 3600, 0, 0, 7200, 1, 4) + b"STD\0DST\0")
    os.environ["ZONEINFO"] = str(cluster.directory / "zoneinfo")
    start_node(cluster, node)


def format_local_time(unix_seconds):
    return time.strftime("%H:%M", time.gmtime(unix_seconds + 7200))


async def check_daily_total(cluster):
    depots = [make_depot("busy", 100, "abc"), *(make_depot(f"idle-{index}", 100, [f"idle-{index}-1"]) for index in range(3))]
    await cluster.install_depots([{**depot, "time_zone": ZONE_NAME} for depot in depots])
    for charger_id in "abc":
        cluster.chargers[charger_id].set_demand(32)
    await wait_until(lambda: sum(cluster.get_amps().values()) == 96, 10, "every vehicle has 32 A")
    await cluster.call_api("PUT", "/v1/rules/feeder", {"tier": "utility", "scope": {"fleet": True}, "total_max_amps": 21,
                                                       "daily": {"start": format_local_time(START_TIME), "end": format_local_time(START_TIME + 3600)}})
    if time.time() > START_TIME - 47:
        raise TimeoutError("the rule was saved less than 47 s before its start")
    await asyncio.sleep(START_TIME - 8 - time.time())
    print("budgets 8 s before the start:", {budget["depot"]: budget["amps"] for budget in (await cluster.get_rule_status("feeder"))["budgets"]})
    cluster.chargers["c"].set_loss(1)
    await asyncio.sleep(START_TIME + 5 - time.time())
    cluster.print_timeline(START_TIME - 8, START_TIME)
    stop_seconds = {charger_id: round(cluster.measure_seconds(lambda amps: amps[charger_id] == 0, START_TIME - 8), 1) for charger_id in "abc"}
    print(f"seconds at 0 A until 5 s after the start: expected 0 for each vehicle, got {stop_seconds}")
    return any(stop_seconds.values())


Cluster.start_node = start_node_with_zone
run_scenario(check_daily_total)
