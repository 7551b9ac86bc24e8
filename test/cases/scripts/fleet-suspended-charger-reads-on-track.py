"""The CSMS holds a van at 0 A with a TxDefaultProfile, so its charger reports SuspendedEVSE and samples of 0 A for 150 s.

In the control, the CSMS sends no profile.
"""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, make_profile, run_check, start_cluster, wait_until
from public_planning import find_vehicle, put_departure, request_plan


def check_behaviour():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 63, [make_charger("a")])
        csms = Csms(cluster)
        station = Station(cluster, "a", meter_interval_seconds=5)
        wait_until(lambda: len(station.profiles) >= 2, 40, "the setup")
        put_departure(cluster, "a", 3, 50_000)
        station.plug_vehicle()
        wait_until(lambda: station.get_amps() == 32, 30, "the van charges")
        if not IS_CONTROL:
            reply = csms.call_charger("a", "SetChargingProfile", {"connectorId": 1, "csChargingProfiles": make_profile(7, "TxDefaultProfile", 0)})
            wait_until(lambda: reply == {"status": "Accepted"} and station.get_amps() == 0, 5, "the CSMS's profile applies")
        time.sleep(150)
        request_plan(cluster, "yard")
        van, amps = find_vehicle(cluster, "yard", "a"), station.get_amps()
        print(van, cluster.get_explanation("a"), sep="\n")
        return (van["state"] == "on_track") == (amps > 0), f"the van has drawn {amps} A for 150 s; expected on_track only while it can charge, actual {van['state']}"


run_check(check_behaviour)
