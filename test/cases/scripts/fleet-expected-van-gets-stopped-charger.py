"""A safety cap stops one of four vacant chargers. A registered van without a charger is expected, and needs 20 kWh in 5 hours.

In the control, the cap stops another of the chargers.
"""

import time

from fleet_support import IS_CONTROL, format_time, make_depot, run_case, start_fleet, wait_until


def check_behaviour() -> tuple[bool, str]:
    with start_fleet([make_depot("yard", 4, 63)]) as fleet:
        fleet.cluster.put_rule("stop", {"tier": "safety", "scope": {"charger": "yard-2" if IS_CONTROL else "yard-1"}, "max_amps": 0})
        fleet.run_command("vehicle", "apply", "--depot", "yard", "-f", fleet.write_sheet("vehicle,tag\nvan-1,04A2B3C4\n"))
        fleet.run_command("departure", "apply", "-f", fleet.write_sheet(f"vehicle,arrival,departure,energy_kwh\nvan-1,{format_time(1)},{format_time(6)},20\n"))
        wait_until(lambda: fleet.find_readiness("yard", "van-1"), 30, "van-1 is listed")
        time.sleep(5)
        print(fleet.run_command("readiness", "yard"))
        van = fleet.find_readiness("yard", "van-1")
        return van["state"] != "short", f"with three free chargers: expected on_track or unknown, actual {van['state']} with {van['expected_wh']} Wh"


run_case(check_behaviour)
