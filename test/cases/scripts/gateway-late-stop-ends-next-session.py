#!/usr/bin/env python3
"""A repeated stop of an earlier OCPP 1.6 transaction must not end the running one.

The station repeats the first transaction's stop, with its id and timestamp, 4 s into the second transaction. The control does not repeat it.
"""

import copy
import time

from gateway_metering import RECORD_DELAY_SECONDS, MeteredStation, list_sessions
from ocpp_support import IS_CONTROL, make_charger, run_check, start_cluster, wait_until


def check_sessions():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 100, [make_charger("a")])
        station = MeteredStation(cluster, "a")
        wait_until(lambda: len(station.profiles) == 2, 30, "the setup")
        station.plug_vehicle(id_tag="DRIVER-A")
        time.sleep(5)
        with station.lock:
            station.unplug_vehicle()
            action, payload, transaction = station.billing_queue[-1]
        time.sleep(4)
        station.plug_vehicle(id_tag="DRIVER-B")
        time.sleep(4)
        if not IS_CONTROL:
            with station.lock:
                station.billing_queue.append((action, copy.deepcopy(payload), transaction))
        time.sleep(10)
        final_amps = station.get_amps()
        station.unplug_vehicle()
        wait_until(lambda: not station.billing_queue, 30, "an empty queue")
        time.sleep(RECORD_DELAY_SECONDS)
        expected = (station.session_energies_wh, sum(station.session_energies_wh), 32)
        actual = ([session["energy_wh"] for session in list_sessions(cluster, "yard")],
                  cluster.send_request("GET", "/v1/depots/yard/energy")[1]["summary"]["energy_wh"], final_amps)
        return actual == expected, "expected sessions of {} Wh, a total of {} Wh and {} A, got {} Wh, {} Wh and {} A".format(*expected, *actual)


run_check(check_sessions)
