"""On a Friday, a van leaves in 60 hours, and its charger has a permanent safety cap of 0 A.

In the control, it leaves in 40 hours.
"""

import time

from fleet_support import IS_CONTROL, format_time, make_depot, run_case, start_fleet, wait_until


def check_behaviour() -> tuple[bool, str]:
    with start_fleet([make_depot("yard", 2, 63)]) as fleet:
        fleet.cluster.put_rule("stop", {"tier": "safety", "scope": {"charger": "yard-1"}, "max_amps": 0})
        fleet.run_command("departure", "apply", "-f", fleet.write_sheet(f"vehicle,charger,departure,energy_kwh\nvan-1,yard-1,{format_time(40 if IS_CONTROL else 60)},60\n"))
        fleet.plug_vehicle("yard-1", "van-1")
        wait_until(lambda: fleet.find_readiness("yard", "van-1").get("is_plugged"), 30, "van-1 is plugged in")
        time.sleep(3)
        print(fleet.run_command("readiness", "yard"))
        van = fleet.find_readiness("yard", "van-1")
        return van["state"] == "short", f"under a permanent cap of 0 A: expected short, actual {van['state']} with expected_wh {van['expected_wh']}"


run_case(check_behaviour)
