#!/usr/bin/env python3
"""A session that a charger has queued with correct timestamps must keep them, although its clock was an hour ahead before.

The station writes local time as UTC, and summer time ends while it is offline. In the control, its clock is always right.
"""

import time
from datetime import datetime

from gateway_metering import RECORD_DELAY_SECONDS, MeteredStation, list_sessions
from ocpp_support import IS_CONTROL, make_charger, run_check, start_cluster, wait_until

TOLERANCE_SECONDS = 60


class LocalTimeStation(MeteredStation):
    zone_offset_seconds = 0 if IS_CONTROL else 3600

    def format_timestamp(self):
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + self.zone_offset_seconds))


def check_sessions():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 100, [make_charger("a")])
        station = LocalTimeStation(cluster, "a")
        wait_until(lambda: len(station.profiles) == 2, 30, "the setup")
        starts = [time.time()]
        station.plug_vehicle(id_tag="DRIVER-A")
        time.sleep(10)
        station.unplug_vehicle()
        time.sleep(2)
        station.is_online, station.zone_offset_seconds = False, 0
        time.sleep(1)
        starts.append(time.time())
        station.plug_vehicle(id_tag="DRIVER-B")
        time.sleep(5)
        station.unplug_vehicle()
        time.sleep(12)
        station.is_online = True
        wait_until(lambda: not station.billing_queue, 30, "an empty queue")
        time.sleep(RECORD_DELAY_SECONDS)
        sessions = sorted(list_sessions(cluster, "yard"), key=lambda session: -session["energy_wh"])
        errors = [round(datetime.fromisoformat(session["start"]).timestamp() - start) for session, start in zip(sessions, starts)]
        is_correct = len(errors) == 2 and all(abs(error) <= TOLERANCE_SECONDS for error in errors)
        return is_correct, f"the starts are off by {errors} s; expected {station.session_energies_wh} Wh, got {[session['energy_wh'] for session in sessions]} Wh"


run_check(check_sessions)
