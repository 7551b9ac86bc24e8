"""The broker imposes a Server Keep Alive of 60 s, and its link to the bridge lags by 30 s. The old readings must not count as new.

The delay grows for 10 s, and the load rises 10 s later. In the control, the broker keeps the bridge's 3 s.
"""

import json
import queue
import socket
import threading
import time
from contextlib import suppress

import clients_connectors as connectors
import clients_support
import harness

RATING_AMPS, LOW_LOAD_AMPS, HIGH_LOAD_AMPS = 200, 20, 150
TOPIC, MAX_DELAY_SECONDS, ALLOWED_OVERLOAD_SECONDS = b"building/em", 30, 10


class Broker:
    """Speaks MQTT 5 to one subscriber, and publishes load_amps four times a second. From congested_at on, all that it sends is delayed."""

    def __init__(self) -> None:
        self.load_amps, self.congested_at = LOW_LOAD_AMPS, float("inf")
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            threading.Thread(target=self.serve_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def serve_connection(self, connection: socket.socket) -> None:
        packets: queue.Queue[tuple[float, bytes]] = queue.Queue()

        def queue_packet(header: int, body: bytes) -> None:
            delay_seconds = min(max(time.monotonic() - self.congested_at, 0) * 3, MAX_DELAY_SECONDS)
            packets.put((time.monotonic() + delay_seconds, bytes([header, len(body)]) + body))

        def send_packets() -> None:
            with suppress(OSError):
                while True:
                    due_time, packet = packets.get()
                    time.sleep(max(due_time - time.monotonic(), 0))
                    connection.sendall(packet)

        def publish_readings() -> None:
            while connection.fileno() >= 0:
                queue_packet(0x30, len(TOPIC).to_bytes(2, "big") + TOPIC + b"\x00" + json.dumps({"amps": [self.load_amps] * 3}).encode())
                time.sleep(0.25)

        threading.Thread(target=send_packets, daemon=True).start()
        with connection, connection.makefile("rb") as reader, suppress(OSError):
            while len(header := reader.read(2)) == 2:
                packet_type, body = header[0] >> 4, reader.read(header[1])
                if packet_type == 1:
                    queue_packet(0x20, b"\x00\x00\x00" if clients_support.IS_CONTROL else b"\x00\x00\x03\x13\x00\x3c")
                elif packet_type == 8:
                    queue_packet(0x90, body[:2] + b"\x00\x00")
                    threading.Thread(target=publish_readings, daemon=True).start()
                elif packet_type == 12:
                    queue_packet(0xd0, b"")


def check() -> tuple[bool, str]:
    depot, broker = connectors.build_depot("north", 4, RATING_AMPS), Broker()
    depot["circuits"][0]["max_base_load_amps"] = HIGH_LOAD_AMPS
    flags = ["--mqtt", f"mqtt://127.0.0.1:{broker.listener.getsockname()[1]}", "--topics", TOPIC.decode(), "--fields", "amps.0,amps.1,amps.2"]
    with clients_support.start_cluster([depot]) as cluster, connectors.run_command(cluster, "meter", "bridge", "north", "main", *flags, token="meter") as bridge:
        def sum_charger_amps() -> int:
            return sum(cluster.get_active_amps().values())

        for number in range(1, 5):
            cluster.patch_charger(f"north-{number}", demand_max_amps=32)
        harness.wait_until(lambda: sum_charger_amps() > RATING_AMPS - HIGH_LOAD_AMPS, 30, "the current that the meter frees")
        broker.congested_at = time.monotonic()
        time.sleep(20)
        broker.load_amps, peak_amps = HIGH_LOAD_AMPS, HIGH_LOAD_AMPS + sum_charger_amps()
        overload_seconds = harness.wait_until(lambda: HIGH_LOAD_AMPS + sum_charger_amps() <= RATING_AMPS, 90, "the end of the overload")
        print(*bridge.lines, sep="\n")
    return overload_seconds <= ALLOWED_OVERLOAD_SECONDS, \
        f"expected over {RATING_AMPS} A for at most {ALLOWED_OVERLOAD_SECONDS} s after the load's rise, got {peak_amps} A for {overload_seconds:.0f} s"


clients_support.run_test(check)
