#!/usr/bin/env python3
"""A single-phase OCPP charger keeps the watts of one phase if its owner dies while it drains.

A charger with unit W is alone on a 40 A circuit under a safety cap of 32 A. An admin moves it from L1 to L2, which
needs no allow_loosening. The depot's controller is killed during the 5 s of its drain. --control kills nothing.
"""

import time

from grants_support import IS_CONTROL, Station, call_ocpp_api, run_ocpp_scenario
from ocpp_harness import make_charger, wait_until

CAP_AMPS = 32
# One phase, 90% of 230 V and an efficiency of 90%, as in docs/ocpp.md.
WATTS_PER_AMP = 230 * 0.9 * 0.9


def check_takeover(cluster):
    cluster.add_depot("yard", 40, [make_charger("a", {"unit": "W", "output": "dc"}, phases=[1], settle_seconds=5)])
    cluster.put_cap("yard", CAP_AMPS)
    station = Station(cluster, "a", plugged_connectors={1})
    wait_until(lambda: station.get_purpose_limit("MaxProfile"), 30, "the charger has a limit")
    time.sleep(8)
    print("before the edit:", station.get_purpose_limit("MaxProfile"), "W")

    depot = call_ocpp_api(cluster, "GET", "/v1/depots/yard")
    depot["chargers"][0]["phases"] = [2]
    call_ocpp_api(cluster, "PUT", "/v1/depots/yard?confirm_rewired=a", depot)
    time.sleep(1)
    if not IS_CONTROL:
        owner_name = call_ocpp_api(cluster, "GET", "/v1/depots/yard/status")["owner"]
        cluster.kill_node(next(node for node in cluster.get_nodes("controller") if owner_name in (node.get("name"), node.get("id"))))
    time.sleep(35)

    watts = station.get_purpose_limit("MaxProfile")
    print(f"limit_amps: {cluster.get_explanation('a')['limit_amps']}; the safety cap is enforced: {cluster.is_cap_enforced('yard')}")
    print(f"profile on one phase 35 s later: expected at most {CAP_AMPS * WATTS_PER_AMP:.0f} W ({CAP_AMPS} A), "
          f"got {watts} W ({watts / WATTS_PER_AMP:.0f} A on a rating of 40 A)")
    return watts > CAP_AMPS * WATTS_PER_AMP


run_ocpp_scenario(check_takeover)
