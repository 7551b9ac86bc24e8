#!/usr/bin/env python3
"""A charger's clock jumps an hour ahead, which ends its lease. Its vehicle charges again within 10 s, not at the next periodic reading (P8)."""

import time

from ocpp_support import Station, make_charger, measure_until, run_check, start_cluster, wait_until


class JumpingStation(Station):
    offset_seconds = 0

    def read_clock(self):
        return time.time() + self.offset_seconds

    def handle_reply(self, call, reply):
        if call[0] == "Heartbeat":
            self.offset_seconds = 0
        super().handle_reply(call, reply)


def check_stop():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 100, [make_charger("a", {"trust": "leased"})])
        station = JumpingStation(cluster, "a")
        station.plug_vehicle()
        wait_until(lambda: station.get_amps() == 32, 30, "the vehicle draws 32 A")
        time.sleep(15)
        station.offset_seconds = 3600
        stop_seconds = measure_until(lambda: station.get_amps() == 32, 10)
        return stop_seconds is not None, f"expected a stop of under 10 s, got {stop_seconds}"


run_check(check_stop)
