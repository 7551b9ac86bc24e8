"""A vehicle leaves its OCPP charger while that is cut off, before the lease ends. It was never paused, so the shortfalls must not say so.

In the control, it leaves before the link fails.
"""

import time
from datetime import datetime, timezone

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until


def check_shortfalls():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 100, [charger := make_charger("a", {"trust": "leased", "lease_seconds": 30})])
        # Shortfalls are counted only at night. The sign of these zones is inverted.
        time_zone = f"Etc/GMT{(datetime.now(timezone.utc).hour + 12) % 24 - 12:+d}"
        depot = {"id": "yard", "time_zone": time_zone, "circuits": [{"id": "main", "rating_amps": 100}], "chargers": [charger]}
        wait_until(lambda: cluster.send_request("PUT", "/v1/depots/yard?allow_loosening=true", depot)[0] == 200, 5, f"the time zone {time_zone} is saved")
        station = Station(cluster, "a", meter_interval_seconds=5)
        time.sleep(5)
        station.plug_vehicle()
        wait_until(lambda: station.get_amps() == 32, 30, "32 A")
        station.is_online = IS_CONTROL
        time.sleep(2)
        station.unplug_vehicle()
        time.sleep(2)
        station.is_online = False
        time.sleep(60)
        station.is_online = True
        time.sleep(20)
        paused_seconds = sum(shortfall["paused_seconds"] for shortfall in cluster.send_request("GET", "/v1/shortfalls")[1]["shortfalls"])
        return paused_seconds <= 4, f"expected at most 4 paused_seconds, got {paused_seconds}"


run_check(check_shortfalls)
