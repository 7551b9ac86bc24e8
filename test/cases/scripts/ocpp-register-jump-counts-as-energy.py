#!/usr/bin/env python3
"""The register of a charger of 22 kW jumps by 50 kWh between two samples. Its session does not get that energy, and is incomplete."""

import time

from ocpp_support import Station, make_charger, run_check, start_cluster, wait_until

# The gateway takes the messages of a younger connection for ones that may have been queued.
CONNECTION_AGE_SECONDS = 125


def check_session():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 100, [make_charger("a", {"trust": "leased"})])
        station = Station(cluster, "a", meter_interval_seconds=2)
        time.sleep(CONNECTION_AGE_SECONDS)
        station.plug_vehicle()
        time.sleep(7)
        with station.lock:
            station.connectors[1].energy_wh += 50_000
        time.sleep(7)
        station.unplug_vehicle()

        def list_sessions():
            return [(session["state"], session["energy_wh"]) for session in cluster.send_request("GET", "/v1/sessions?ended=true")[1]["sessions"]]

        wait_until(list_sessions, 30, "the end of the session")
        [(state, energy_wh)] = list_sessions()
        return state == "incomplete" and 0 < energy_wh < 200, f"expected an incomplete session below 200 Wh, got {list_sessions()}"


run_check(check_session)
