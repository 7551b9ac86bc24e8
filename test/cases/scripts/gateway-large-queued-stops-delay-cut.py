"""A charger returns with eight queued stops of 0.9 MiB, while a vehicle charges. Each of six successive safety cuts must take at most 1 s.

In the control, the stops are small.
"""

import json
import struct
import time

from ocpp_harness import WebSocket
from ocpp_support import IS_CONTROL, Station, make_charger, measure_until, run_check, start_cluster, wait_until


def send_message(self, message, opcode=1):
    data = message if isinstance(message, bytes) else json.dumps(message).encode()
    length = bytes([0x80 | len(data)]) if len(data) < 126 else struct.pack(">BH", 0xfe, len(data)) if len(data) < 65536 else struct.pack(">BQ", 0xff, len(data))
    self.connection.settimeout(60)
    self.connection.sendall(bytes([0x80 | opcode]) + length + bytes(4) + data)


WebSocket.send_message = send_message


def check_cut():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 100, [make_charger("a", {"trust": "leased"})])
        station = Station(cluster, "a", meter_interval_seconds=10)
        time.sleep(5)
        station.is_online = False
        time.sleep(1)
        sample = {"timestamp": station.format_timestamp(), "sampledValue": [{"value": "0", "measurand": "Voltage"}]}
        with station.lock:
            for index in range(8):
                station.plug_vehicle(id_tag=f"D{index}")
                station.unplug_vehicle()
                station.billing_queue[-1][1]["transactionData"] = [sample] * (1 if IS_CONTROL else 10_000)
            station.plug_vehicle()
        station.is_online = True
        wait_until(lambda: station.get_amps() == 32, 100, "32 A")
        delays_seconds = []
        for amps in (28, 24, 20, 16, 12, 8):
            time.sleep(1)
            cluster.put_cap("yard", amps)
            delays_seconds.append(measure_until(lambda: station.get_amps() <= amps, 40))
        return None not in delays_seconds and max(delays_seconds) <= 1, f"expected each cut within 1 s, got {delays_seconds} s"


run_check(check_cut)
