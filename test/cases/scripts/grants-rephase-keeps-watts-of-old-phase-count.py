#!/usr/bin/env python3
"""The limit in watts of an OCPP charger follows an edit of its phases.

A charger with unit W is alone on a 40 A circuit under a safety cap of 32 A. An admin changes its phases from
[1, 2, 3] to [1], with the confirmation that this needs. --control configures phases [1] from the start.
"""

import time

from grants_support import IS_CONTROL, Station, call_ocpp_api, run_ocpp_scenario
from ocpp_harness import make_charger, wait_until

CAP_AMPS = 32
# One phase, 90% of 230 V and an efficiency of 90%, as in docs/ocpp.md.
WATTS_PER_AMP = 230 * 0.9 * 0.9


def check_rephasing(cluster):
    cluster.add_depot("yard", 40, [make_charger("a", {"unit": "W", "output": "dc"}, phases=[1] if IS_CONTROL else [1, 2, 3])])
    cluster.put_cap("yard", CAP_AMPS)
    station = Station(cluster, "a", plugged_connectors={1})
    wait_until(lambda: station.get_purpose_limit("MaxProfile"), 30, "the charger has a limit")
    time.sleep(5)
    print("before the edit:", station.get_purpose_limit("MaxProfile"), "W")

    depot = call_ocpp_api(cluster, "GET", "/v1/depots/yard")
    depot["chargers"][0]["phases"] = [1]
    call_ocpp_api(cluster, "PUT", "/v1/depots/yard?allow_loosening=true" + ("" if IS_CONTROL else "&confirm_rewired=a"), depot)
    time.sleep(35)

    watts = station.get_purpose_limit("MaxProfile")
    print(f"limit_amps: {cluster.get_explanation('a')['limit_amps']}; the safety cap is enforced: {cluster.is_cap_enforced('yard')}")
    print(f"profile on one phase 35 s later: expected at most {CAP_AMPS * WATTS_PER_AMP:.0f} W ({CAP_AMPS} A), "
          f"got {watts} W ({watts / WATTS_PER_AMP:.0f} A on a rating of 40 A)")
    return watts > CAP_AMPS * WATTS_PER_AMP


run_ocpp_scenario(check_rephasing)
