"""A vehicle that draws all that it can, alone on an uncapped 200 A circuit, has no shortfall.

Its on-board charger takes 16 A, and the OCPP charger's max_amps is 32. In the control the vehicle takes 32 A.
"""

import time

from clients_shortfalls import add_night_depot, get_shortfall
from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until


def check_shortfall():
    vehicle_amps = 32 if IS_CONTROL else 16
    with start_cluster() as cluster:
        add_night_depot(cluster, "yard", 200, [make_charger("a")])
        station = Station(cluster, "a", meter_interval_seconds=2)
        wait_until(lambda: len(station.profiles) == 2, 20, "the setup")
        station.plug_vehicle(vehicle_max_amps=vehicle_amps)
        wait_until(lambda: station.get_amps() == vehicle_amps, 20, f"a draw of {vehicle_amps} A")
        lowest_amps = min(time.sleep(0.5) or station.get_amps() for _ in range(200))
        paused_seconds, limited_seconds = get_shortfall(cluster, "a")
        return paused_seconds + limited_seconds <= 6, (f"a {vehicle_amps} A vehicle drew at least {lowest_amps} A for 100 s; expected no shortfall, "
                                                       f"got paused_seconds {paused_seconds} and limited_seconds {limited_seconds}")


run_check(check_shortfall)
