"""A charger that reconnects with a wrong clock ahead of a scheduled cap charges once that clock is corrected (P8).

Usage: ocpp-corrected-clock-stops-vehicle [--control]
"""

import time

from ocpp_peers import Station, format_time
from ocpp_support import IS_CONTROL, make_charger, measure_until, run_check, start_cluster, wait_until


class StationWithOffset(Station):
    offset_seconds = 0

    def read_clock(self):
        return time.time() + self.offset_seconds

    def handle_call(self, action, payload):
        if payload.get("requestedMessage") == "Heartbeat":
            time.sleep(0.3)  # The controller's grant precedes the next reading, as on a mobile link.
            self.offset_seconds = 0
        return super().handle_call(action, payload)


def check_corrected_clock():
    with start_cluster() as cluster:
        cluster.add_depot("north", 32, [make_charger("a", min_increase_interval_seconds=30)])
        station = StationWithOffset(cluster, "a", plugged_connectors={1})
        wait_until(lambda: station.profiles and station.get_amps() == 32, 60, "a limit of 32 A")
        rule = {"tier": "utility", "scope": {"depot": "north"}, "max_amps": 0, "start_time": format_time(time.time() + 120)}
        assert cluster.send_request("PUT", "/v1/rules/later", rule)[0] == 200
        time.sleep(3)
        station.offset_seconds, station.needs_reconnect = 0 if IS_CONTROL else 170, True
        wait_until(lambda: station.connection_count == 2 and station.offset_seconds == 0, 20, "the correction of the clock")
        time.sleep(2)
        stop_seconds = measure_until(lambda: station.get_amps() == 32, 40)
        return stop_seconds == 0, f"the vehicle was below 32 A for {stop_seconds} s, from 2 s after the correction (expected 0)"


run_check(check_corrected_clock)
