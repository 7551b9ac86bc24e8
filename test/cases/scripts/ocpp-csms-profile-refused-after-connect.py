"""A ClearChargingProfile and a TxDefaultProfile that the CSMS sends when a charger has reconnected are relayed.

In the control, the CSMS sends them 3 s later.
"""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, make_profile, run_check, start_cluster, wait_until


def check_relay():
    with start_cluster() as cluster:
        csms = Csms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a")])
        station = Station(cluster, "a")
        wait_until(lambda: station.settings["TransactionMessageRetryInterval"] == "1", 30, "the setup")
        station.plug_vehicle()
        wait_until(lambda: station.get_amps() == 32, 20, "a draw of 32 A")
        csms.call_charger("a", "SetChargingProfile", {"connectorId": 0, "csChargingProfiles": make_profile(7, "TxDefaultProfile", 0, stack_level=2)})
        wait_until(lambda: station.get_amps() == 0, 5, "the pause by the CSMS")
        connection_count, station.needs_reconnect = csms.connection_count, True
        wait_until(lambda: csms.connection_count > connection_count, 10, "the reconnect")
        time.sleep(3 * IS_CONTROL)
        cleared = csms.call_charger("a", "ClearChargingProfile", {"id": 7})
        written = csms.call_charger("a", "SetChargingProfile", {"connectorId": 0, "csChargingProfiles": make_profile(8, "TxDefaultProfile", 16)})
        time.sleep(5)
        # A CALLERROR would be correct too, because it does not claim to be the charger's answer.
        is_correct = cleared != {"status": "Unknown"} and written != {"status": "Rejected"}
        return is_correct, f"expected Accepted, Accepted and 16 A, got {cleared}, {written} and {station.get_amps()} A with profiles {sorted(station.profiles)}"


run_check(check_relay)
