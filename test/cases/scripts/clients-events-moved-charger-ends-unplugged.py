#!/usr/bin/env python3
"""After a charger with a vehicle has moved to another depot, its last event must not be vehicle.unplugged.

Each of several chargers is removed from one depot and added to another at once. The control waits 5 s between the two edits.
"""

import json
import time
import urllib.request

from ocpp_harness import OPENER, start_thread
from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until

CHARGER_COUNT = 10


def follow_events(cluster, events_by_charger):
    headers = {"Authorization": "Bearer " + cluster.description["tokens"]["admin"]}
    for line in OPENER.open(urllib.request.Request(cluster.description["api_url"] + "/v1/events?type=vehicle.plugged,vehicle.unplugged", headers=headers)):
        if line.startswith(b"data:") and "charger" in (event := json.loads(line[5:])):
            events_by_charger[event["charger"]].append(event["type"])


def check_order():
    with start_cluster() as cluster:
        events_by_charger = {f"c{index}": [] for index in range(CHARGER_COUNT)}
        start_thread(follow_events, cluster, events_by_charger)

        def put_depots(prefix, has_charger):
            for name in events_by_charger:
                cluster.add_depot(f"{prefix}-{name}", 100, [make_charger(f"{prefix}-spare-{name}"), *[make_charger(name)] * has_charger])

        put_depots("from", True)
        put_depots("to", False)
        for name in events_by_charger:
            Station(cluster, name).plug_vehicle()
        wait_until(lambda: all(events_by_charger.values()), 30, "the first vehicle.plugged of each charger")
        put_depots("from", False)
        time.sleep(5 if IS_CONTROL else 0)
        put_depots("to", True)
        time.sleep(16)
        wrong = {name: types for name, types in events_by_charger.items() if types[-1] != "vehicle.plugged"}
        return not wrong, f"{len(wrong)} of {CHARGER_COUNT} plugged chargers end with vehicle.unplugged: {list(wrong.items())[:1]}"


run_check(check_order)
