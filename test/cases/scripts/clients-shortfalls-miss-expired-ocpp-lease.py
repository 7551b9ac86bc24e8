"""A vehicle that stands at 0 A because the lease of its disconnected OCPP charger has ended is listed as paused.

The charger has the default trust, uncontrolled. In the control it is leased.
"""

import time

from clients_shortfalls import add_night_depot, get_missing_seconds, get_shortfall
from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until


def check_shortfall():
    with start_cluster() as cluster:
        settings = {"trust": "leased" if IS_CONTROL else "uncontrolled", "lease_seconds": 30, "reply_timeout_seconds": 5}
        add_night_depot(cluster, "yard", 200, [make_charger("a", settings)])
        station = Station(cluster, "a")
        wait_until(lambda: len(station.profiles) == 2, 20, "the setup")
        station.plug_vehicle()
        wait_until(lambda: station.get_amps() == 32, 20, "a draw of 32 A")
        time.sleep(2)
        station.is_online = False
        wait_until(lambda: station.get_amps() == 0, 35, "the end of the lease")
        initial_missing_seconds = get_missing_seconds(cluster, "yard")
        time.sleep(55)
        paused_seconds, missing_seconds = get_shortfall(cluster, "a")[0], get_missing_seconds(cluster, "yard") - initial_missing_seconds
        print(cluster.get_explanation("a"))
        return max(paused_seconds, missing_seconds) >= 20, (f"the vehicle stood at 0 A for 55 s; got paused_seconds {paused_seconds}, missing_seconds changed by "
                                                            f"{missing_seconds}, and explain says: {cluster.get_explanation('a')['explanation']}")


run_check(check_shortfall)
