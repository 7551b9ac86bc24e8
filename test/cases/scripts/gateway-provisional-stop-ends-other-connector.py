#!/usr/bin/env python3
"""A stop with the transaction id -1 must not give its register to the session of another connector, whose samples have had that id.

Both transactions begin offline, and keep the id -1. That of connector 2 ends before its first sample, and its lifetime register
is 400 kWh higher. In the control, the station uses the assigned ids.
"""

import time

from gateway_metering import RECORD_DELAY_SECONDS, MeteredStation, list_sessions
from ocpp_support import IS_CONTROL, make_charger, run_check, start_cluster, wait_until


class ProvisionalIdStation(MeteredStation):
    connector_count = 2
    meter_interval_seconds = 5

    def select_call(self):
        call = super().select_call()
        if call and "transactionId" in call[1] and not IS_CONTROL:
            call[1]["transactionId"] = -1
        return call


def check_energy():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 100, [make_charger("a", {"connectors": 2}, max_amps=64, min_amps=12)])
        station = ProvisionalIdStation(cluster, "a")
        with station.lock:
            station.connectors[2].energy_wh += 400_000
        wait_until(lambda: len(station.profiles) == 2, 30, "the setup")
        station.is_online = False
        time.sleep(1.5)
        station.plug_vehicle(1, "DRIVER-A")
        time.sleep(7)
        station.plug_vehicle(2, "DRIVER-B")
        time.sleep(3)
        station.unplug_vehicle(2)
        time.sleep(2)
        station.is_online = True
        time.sleep(15)
        station.unplug_vehicle(1)
        wait_until(lambda: not station.billing_queue, 30, "an empty queue")
        time.sleep(RECORD_DELAY_SECONDS)
        sessions = [(session["connector"], session["state"], session["energy_wh"]) for session in list_sessions(cluster, "yard")]
        metered_wh, total_wh = sum(station.session_energies_wh), cluster.send_request("GET", "/v1/depots/yard/energy")[1]["summary"]["energy_wh"]
        return total_wh <= metered_wh, f"the station has metered {metered_wh} Wh, and the depot has {total_wh} Wh in the sessions {sessions}"


run_check(check_energy)
