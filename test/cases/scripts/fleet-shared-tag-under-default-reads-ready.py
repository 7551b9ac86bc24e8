"""A depot has only a default departure with 40 kWh. The yard's attendant starts every session with one tag, as chargers in free vend do.

A van charges 40 kWh and leaves. Another van is then plugged in at another charger. In the control, that has another tag.
"""

import time
from datetime import datetime, timedelta, timezone

from fleet_support import IS_CONTROL, make_depot, run_case, start_fleet, wait_until


def check_behaviour() -> tuple[bool, str]:
    with start_fleet([make_depot("yard", 2, 63, "UTC")]) as fleet:
        fleet.run_command("plan", "set", "yard", "--departure", f"{datetime.now(timezone.utc) + timedelta(hours=2):%H:%M}", "--energy", "40kWh")
        fleet.plug_vehicle("yard-1", "04A2B3C4", battery_wh=80_000, state_of_charge_percent=45, energy_speedup=3600)
        wait_until(lambda: any(van["state"] == "ready" for van in fleet.list_readiness("yard")), 40, "the first van is ready")
        fleet.unplug_vehicle("yard-1")
        wait_until(lambda: not any(van["is_plugged"] for van in fleet.list_readiness("yard")), 10, "the first van has left")
        fleet.plug_vehicle("yard-2", "04FFFFFF" if IS_CONTROL else "04A2B3C4")
        time.sleep(6)
        print(fleet.run_command("sessions"), fleet.run_command("readiness", "yard"), sep="")
        van, = (van for van in fleet.list_readiness("yard") if van.get("charger") == "yard-2")
        return van["state"] != "ready", f"a van that has just come, and can get 22 of its 40 kWh: expected short, actual {van['state']} with {van['delivered_wh']} Wh"


run_case(check_behaviour)
