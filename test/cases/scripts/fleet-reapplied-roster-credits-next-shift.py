"""A roster without dates has two shifts for a van. The van is charged for the first, and is still plugged in just after that departure.

The unchanged sheet is applied again, and the van leaves. The control does not apply it again.
"""

import time
from datetime import datetime, timedelta, timezone

from fleet_support import IS_CONTROL, make_depot, run_case, start_fleet, wait_until


def check_behaviour() -> tuple[bool, str]:
    with start_fleet([make_depot("yard", 2, 63, "UTC")]) as fleet:
        first = (datetime.now(timezone.utc) + timedelta(seconds=90)).replace(second=0, microsecond=0)
        second = first + timedelta(hours=3)
        if second.date() != first.date():
            return True, "skipped, because the two shifts would have different dates"
        fleet.run_command("vehicle", "apply", "--depot", "yard", "-f", fleet.write_sheet("vehicle,tag\nvan-1,04A2B3C4\n"))
        sheet = fleet.write_sheet(f"vehicle,departure,energy_kwh\nvan-1,{first:%H:%M},40\nvan-1,{second:%H:%M},40\n")
        fleet.run_command("departure", "apply", "-f", sheet)
        fleet.plug_vehicle("yard-1", "04A2B3C4", battery_wh=80_000, state_of_charge_percent=45, energy_speedup=3600)
        wait_until(lambda: any(van["state"] == "ready" for van in fleet.list_readiness("yard")), 28, "van-1 is ready for the first shift")
        time.sleep(first.timestamp() + 3 - time.time())
        if not IS_CONTROL:
            print(fleet.run_command("departure", "apply", "-f", sheet))
        time.sleep(3)
        fleet.unplug_vehicle("yard-1")
        time.sleep(5)
        print(fleet.run_command("readiness", "yard"))
        van, = (van for van in fleet.list_readiness("yard") if datetime.fromisoformat(van["departure_time"]) == second)
        return van["state"] != "ready", f"the second shift of a van that has left on its first: expected short with 0 Wh, actual {van['state']} with {van['delivered_wh']} Wh"


run_case(check_behaviour)
