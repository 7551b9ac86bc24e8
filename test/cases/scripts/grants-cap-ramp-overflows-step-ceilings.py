"""A ramp of scheduled caps stops no vehicle in a metered depot that also lists an OCPP charger.

Three native 80 A chargers are on a metered circuit of 300 A. Fifteen caps, 10 s apart, lower it from 240 A to 100 A.
--control lists the fourth charger as native instead of OCPP.
"""

import asyncio
import time

from grants_support import IS_CONTROL
from testbed import Meter, format_time, make_depot, run_scenario, wait_until


async def check_ramp(cluster):
    depot = make_depot("north", 300, "abc", max_base_load_amps=40, max_amps=80)
    await cluster.install_depots([depot])
    depot["chargers"].append({"id": "d", "circuit": "main", "max_amps": 16, "protocol": "native" if IS_CONTROL else "ocpp"})
    await cluster.call_api("PUT", "/v1/depots/north", depot)
    meter = Meter(cluster, "north", "main", 10)
    for charger in cluster.chargers.values():
        charger.set_demand(80)
    await wait_until(lambda: set(cluster.get_amps().values()) == {80} and len(meter.readings) > 2, 10, "every limit is 80 A")

    save_time = time.time()
    start_time = save_time + 70
    await cluster.call_api("POST", "/v1/rules:batch", {"put": [
        {"id": f"ramp-{index}", "tier": "utility", "scope": {"depot": "north"}, "max_amps": 240 - 10 * index, "start_time": format_time(start_time + 10 * index)}
        for index in range(15)]})
    await asyncio.sleep(start_time + 65 - time.time())
    print((await cluster.call_api("GET", "/v1/chargers/a/explanation"))["explanation"])
    await asyncio.sleep(start_time + 93 - time.time())
    cluster.print_timeline(start_time + 45, start_time)
    stop_seconds = cluster.measure_seconds(lambda amps: 0 in amps.values(), save_time)
    print(f"time with a vehicle at 0 A under caps of 150 A or more: expected 0 s, got {stop_seconds:.0f} s")
    return stop_seconds > 0


run_scenario(check_ramp)
