"""A van needs 1 kWh in 7 minutes. A bus without a departure has an operator's priority, and takes the whole circuit. Nothing fails or changes.

In the control, the bus has a departure with its need.
"""

import time

from fleet_support import IS_CONTROL, format_time, make_depot, run_case, start_fleet, wait_until

STAY_SECONDS = 420


def check_behaviour() -> tuple[bool, str]:
    with start_fleet([make_depot("yard", 2, 32, max_amps=32)]) as fleet:
        fleet.cluster.put_rule("first", {"tier": "operator", "scope": {"charger": "yard-2"}, "priority": 10})
        fleet.plug_vehicle("yard-2", "bus-1", 32, battery_wh=300_000, state_of_charge_percent=10)
        bus_row = f"bus-1,yard-2,{format_time(14)},270\n" if IS_CONTROL else ""
        departure_at = time.time() + STAY_SECONDS
        fleet.run_command("departure", "apply", "-f", fleet.write_sheet(f"vehicle,charger,departure,energy_kwh\nvan-1,yard-1,{format_time(STAY_SECONDS / 3600)},1\n{bus_row}"))
        fleet.plug_vehicle("yard-1", "van-1", 32)
        wait_until(lambda: fleet.find_readiness("yard", "van-1").get("is_plugged"), 30, "van-1 is plugged in")
        time.sleep(40)
        fleet.run_command("vehicle", "set", "spare", "--depot", "yard")
        time.sleep(3)
        print(fleet.run_command("readiness", "yard"))
        if (state := fleet.find_readiness("yard", "van-1")["state"]) != "on_track":
            return True, f"van-1 reads {state}"
        time.sleep(departure_at - time.time())
        energy_wh = sum(session["energy_wh"] for session in fleet.cluster.send_request("GET", "/v1/sessions?charger=yard-1")[1]["sessions"])
        return energy_wh >= 800, f"van-1 read on_track; expected about 1000 Wh at its departure, actual {energy_wh} Wh"


run_case(check_behaviour)
