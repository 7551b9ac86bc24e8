"""A van is expected in 3 hours, and leaves again in 14. Now, between two tours, it charges 40 kWh and drives off.

In the control, it is expected in 5 hours.
"""

import time

from fleet_support import IS_CONTROL, format_time, make_depot, run_case, start_fleet, wait_until


def check_behaviour() -> tuple[bool, str]:
    with start_fleet([make_depot("yard", 2, 63)]) as fleet:
        fleet.run_command("vehicle", "apply", "--depot", "yard", "-f", fleet.write_sheet("vehicle,tag\nvan-1,04A2B3C4\n"))
        fleet.run_command("departure", "apply", "-f", fleet.write_sheet(f"vehicle,arrival,departure,energy_kwh\nvan-1,{format_time(5 if IS_CONTROL else 3)},{format_time(14)},40\n"))
        fleet.plug_vehicle("yard-1", "04A2B3C4", battery_wh=80_000, state_of_charge_percent=45, energy_speedup=3600)
        time.sleep(25)
        fleet.unplug_vehicle("yard-1")
        wait_until(lambda: not any(van["is_plugged"] for van in fleet.list_readiness("yard")), 10, "van-1 has left")
        time.sleep(3)
        print(fleet.run_command("sessions"), fleet.run_command("readiness", "yard"), sep="")
        van = fleet.find_readiness("yard", "van-1")
        return van["state"] != "ready", f"hours before its arrival: expected on_track or unknown, actual {van['state']} with {van['delivered_wh']} Wh"


run_case(check_behaviour)
