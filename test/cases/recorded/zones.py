"""Delays and drops the packets between zones. Usage: zones.py ROUND_TRIP_SECONDS LOSS_PROBABILITY KBIT_PER_SECOND [SLOW_HOST ...].

It creates a TUN device in the caller's network namespace, prints one line, and writes each packet back to the device after its delay.
Each direction of a SLOW_HOST carries at most KBIT_PER_SECOND.
"""

import fcntl
import heapq
import itertools
import os
import random
import select
import socket
import struct
import sys
import time
from contextlib import suppress

DEVICE_NAME = "zones"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
MAX_QUEUE_SECONDS = 1


def forward_packets(delay_seconds, loss_probability, bytes_per_second, slow_addresses):
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", DEVICE_NAME.encode(), IFF_TUN | IFF_NO_PI))
    print("ready", flush=True)
    queue, packet_numbers, idle_times = [], itertools.count(), {}
    while True:
        select.select([device], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)
        with suppress(OSError):
            for _ in range(64):
                packet, send_time = os.read(device, 2048), time.monotonic()
                # A link is the offset of a slow address in the IPv4 header, and that address.
                if link := next(((offset, packet[offset:offset + 4]) for offset in (12, 16) if packet[offset:offset + 4] in slow_addresses), None):
                    if idle_times.get(link, 0) > send_time + MAX_QUEUE_SECONDS:
                        continue
                    send_time = idle_times[link] = max(idle_times.get(link, 0), send_time) + len(packet) / bytes_per_second
                if random.random() >= loss_probability:
                    heapq.heappush(queue, (send_time + delay_seconds, next(packet_numbers), packet))
        while queue and queue[0][0] <= time.monotonic():
            with suppress(OSError):
                os.write(device, heapq.heappop(queue)[2])


if __name__ == "__main__":
    forward_packets(float(sys.argv[1]) / 2, float(sys.argv[2]), float(sys.argv[3]) * 1000 / 8, set(map(socket.inet_aton, sys.argv[4:])))
