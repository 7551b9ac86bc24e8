"""The gateway must not start a transaction for a vehicle that follows a short stay whose start and end have waited in the charger.

The store is paused for 8 s, so the end at connector 2 blocks the billing queue of an OCPP 1.6 station. Meanwhile a driver starts a transaction
at connector 1 and unplugs after 2 s, and a vehicle plugs in without an authorization. With --control, the store is not paused.
"""

import os
import signal
import time

from gateway_metering import MeteredStation
from ocpp_support import IS_CONTROL, Csms, make_charger, run_check, start_cluster, wait_until


class TwoConnectorStation(MeteredStation):
    connector_count = 2
    meter_interval_seconds = None

    def get_retry_delay(self):
        return 1 if self.attempt_count else 0


def check_next_vehicle():
    with start_cluster() as cluster:
        Csms(cluster)
        cluster.add_depot("north", 200, [make_charger("a", ocpp={"connectors": 2}, max_amps=64, min_amps=12)])
        station = TwoConnectorStation(cluster, "a")
        time.sleep(4)
        for connector_id in station.connectors:
            station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
        wait_until(station.get_amps, 30, "current")
        time.sleep(14)

        store_process_id = cluster.get_nodes("store")[0]["pid"]
        if not IS_CONTROL:
            os.kill(store_process_id, signal.SIGSTOP)
        station.unplug_vehicle(2)
        time.sleep(2.5)
        station.unplug_vehicle(1)
        time.sleep(1.5)
        station.plug_vehicle(1, "DRIVER-3")
        time.sleep(2)
        station.unplug_vehicle(1)
        time.sleep(1)
        station.plug_vehicle(1, id_tag=None)
        time.sleep(1.3)
        os.kill(store_process_id, signal.SIGCONT)
        time.sleep(15)
        id_tag = (station.connectors[1].transaction or {}).get("id_tag")
    return id_tag is None, f"expected no transaction for the vehicle without an authorization, got the id tag {id_tag} and {station.get_amps()} A"


run_check(check_next_vehicle)
