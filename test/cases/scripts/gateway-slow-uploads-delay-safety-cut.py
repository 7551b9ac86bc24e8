#!/usr/bin/env python3
"""Chargers that send large messages slowly delay no safety cut at a healthy charger of another depot.

Each of the 64 chargers of depot "remote" sends a fragmented message at 10 bytes a second. A station of depot "yard" then ends one of its
two transactions with a StopTransaction of 40 kB, and gets two safety cuts. In the control, 63 chargers are slow.
"""

import struct
import time

from ocpp_support import IS_CONTROL, Station, make_charger, measure_until, run_check, start_cluster, wait_until

SLOW_COUNT = 63 if IS_CONTROL else 64
SAMPLE_COUNT = 480
FRAGMENT_BYTES = 40_000
MAX_CUT_SECONDS = 2


def build_transaction_data(station):
    return [{"timestamp": station.format_timestamp(), "sampledValue": [{"value": "123456789"}]}] * SAMPLE_COUNT


class RemoteStation(Station):
    is_slow = has_begun = False

    def select_call(self):
        if self.is_slow:
            connection = self.websocket.connection
            connection.settimeout(5)
            connection.sendall(struct.pack(">BBH", 0x01, 0xFE, FRAGMENT_BYTES) + bytes(4))
            self.has_begun = True
            for _ in range(FRAGMENT_BYTES):
                connection.sendall(b" ")
                time.sleep(0.1)
        return super().select_call()


def check_cuts():
    with start_cluster() as cluster:
        remote_ids = [f"remote-{index}" for index in range(SLOW_COUNT)]
        cluster.add_depot("remote", 4000, [make_charger(charger_id) for charger_id in remote_ids])
        cluster.add_depot("yard", 100, [make_charger("a", {"connectors": 2, "limit_mode": "station"})])
        remote_stations = [RemoteStation(cluster, charger_id) for charger_id in remote_ids]
        station = Station(cluster, "a", connector_count=2, meter_interval_seconds=5)
        wait_until(lambda: all(len(other.profiles) == 2 for other in (*remote_stations, station)), 60, "the setup")
        for connector_id in (1, 2):
            station.plug_vehicle(connector_id)
        wait_until(lambda: station.get_amps() == 32 and not station.billing_queue, 30, "a draw of 32 A")
        for remote in remote_stations:
            remote.is_slow = True
        wait_until(lambda: all(remote.has_begun for remote in remote_stations), 30, "the partial messages")
        time.sleep(1)
        with station.lock:
            station.unplug_vehicle(2)
            station.billing_queue[-1][1]["transactionData"] = build_transaction_data(station)
        time.sleep(2)
        delays = []
        for max_amps in (20, 10):
            cluster.put_cap("yard", max_amps)
            delays.append(measure_until(lambda: station.get_amps() <= max_amps, 150))
            time.sleep(2)
        return all(delay is not None and delay <= MAX_CUT_SECONDS for delay in delays), (
            f"expected each cut within {MAX_CUT_SECONDS} s, got {delays} s, with connection_count={station.connection_count}")


run_check(check_cuts)
