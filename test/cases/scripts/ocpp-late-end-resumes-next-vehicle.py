"""The gateway must not start a transaction for a vehicle that follows one whose driver has unplugged it, nor count it in that session.

The store is paused for 8 s, so the end at connector 2 blocks the billing queue of an OCPP 2.0.1 station. Meanwhile the vehicle at connector 1
leaves, and the next plugs in without an authorization. With --control, the store is not paused.
"""

import os
import signal
import time

from gateway_metering import RECORD_DELAY_SECONDS, MeteredStation, list_sessions
from ocpp_support import IS_CONTROL, Csms, make_charger, run_check, start_cluster, wait_until


class Station201(MeteredStation):
    subprotocol = "ocpp2.0.1"
    connector_count = 2
    meter_interval_seconds = None

    def get_retry_delay(self):
        return 1 if self.attempt_count else 0


def check():
    with start_cluster() as cluster:
        Csms(cluster, subprotocol="ocpp2.0.1")
        cluster.add_depot("north", 200, [make_charger("a", ocpp={"connectors": 2}, max_amps=64, min_amps=12)])
        station = Station201(cluster, "a", settings={"TxStopPoint": "EVConnected,Authorized"})
        time.sleep(4)
        for connector_id in station.connectors:
            station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
        wait_until(station.get_amps, 30, "current")
        time.sleep(20)

        store_process_id = cluster.get_nodes("store")[0]["pid"]
        if not IS_CONTROL:
            os.kill(store_process_id, signal.SIGSTOP)
        station.unplug_vehicle(2)
        time.sleep(3.3)
        station.unplug_vehicle(1)
        first_wh = station.session_energies_wh[-1]
        time.sleep(2)
        station.plug_vehicle(1, id_tag=None)
        time.sleep(3)
        os.kill(store_process_id, signal.SIGCONT)
        time.sleep(15)

        id_tag = (station.connectors[1].transaction or {}).get("id_tag")
        station.unplug_vehicle(1)
        time.sleep(RECORD_DELAY_SECONDS)
        energies_wh = [session["energy_wh"] for session in list_sessions(cluster, "north") if session["connector"] == 1]
    return (id_tag, energies_wh) == (None, [first_wh]), f"expected no transaction for the next vehicle and a session of {first_wh} Wh, got the id tag {id_tag} and {energies_wh} Wh"


run_check(check)
