#!/usr/bin/env python3
"""After a restore, a reading's rise must cut the connected chargers, also beside an offline one (P1).

The backup is current, so no write is lost. Idle charger d is offline. The base load rises from 10 A to 80 A, which is
within max_base_load_amps. With --control the stores are restarted instead of restored.
If AMPGRANT_PREVIOUS_BINARY names a build of fbd6c88, the cluster is upgraded from it instead of restored.
"""

import asyncio
import os
import time

from recovery_support import IS_CONTROL, restore_backup, run_cli, set_link, take_backup
from testbed import Meter, make_depot, run_scenario, wait_until

RATING_AMPS, BASE_LOAD_AMPS, MAX_OVERLOAD_SECONDS = 128, 80, 10
BINARY, PREVIOUS_BINARY = os.environ["AMPGRANT_BINARY"], not IS_CONTROL and os.environ.get("AMPGRANT_PREVIOUS_BINARY")


async def check_rise(cluster):
    depot = make_depot("north", RATING_AMPS, "abcd", max_base_load_amps=100)
    depot["circuits"][0]["max_overload_percent"] = 100
    await cluster.install_depots([depot])
    meter = cluster.meter = Meter(cluster, "north", "main", 10)
    for charger_id in "abc":
        cluster.chargers[charger_id].set_demand(32)
    await wait_until(lambda: sum(cluster.get_amps().values()) == 96, 20, "the vehicles have 32 A")
    if PREVIOUS_BINARY:  # An upgrade keeps the stored ceilings, so d needs a lease.
        cluster.chargers["d"].set_demand(6)
        await asyncio.sleep(3)
    set_link(cluster.chargers["d"], False)
    await asyncio.sleep(5)

    if IS_CONTROL or PREVIOUS_BINARY:
        nodes, cluster.binary = cluster.nodes if PREVIOUS_BINARY else cluster.get_nodes("store"), BINARY
        for node in nodes:
            await cluster.stop_node(node)
        for node in nodes:
            cluster.start_node(node)
    else:
        await restore_backup(cluster, await take_backup(cluster))
    await asyncio.sleep(2)
    if not IS_CONTROL and not PREVIOUS_BINARY:
        await run_cli(cluster, "cluster", "confirm", "--confirm-current")
    await asyncio.sleep(2)
    meter.amps = BASE_LOAD_AMPS
    await wait_until(lambda: meter.readings[-1]["amps"] == BASE_LOAD_AMPS and meter.readings[-1].get("status") == 200, 10, "the higher reading is saved")
    start_time = time.time()
    await asyncio.sleep(2)
    print((await run_cli(cluster, "status", "north")).stdout)
    await wait_until(lambda: sum(cluster.get_amps().values()) + BASE_LOAD_AMPS <= RATING_AMPS, 60)
    cluster.record_amps()
    cluster.print_timeline(start_time)
    overload_seconds = cluster.measure_seconds(lambda amps: sum(amps.values()) + BASE_LOAD_AMPS > RATING_AMPS, start_time)
    print(f"expected at most {MAX_OVERLOAD_SECONDS} s above the rating of {RATING_AMPS} A; got {overload_seconds:.2f} s")
    return overload_seconds > MAX_OVERLOAD_SECONDS


if PREVIOUS_BINARY and "TESTBED_NAMESPACE" in os.environ:
    os.environ["AMPGRANT_BINARY"] = PREVIOUS_BINARY
run_scenario(check_rise)
