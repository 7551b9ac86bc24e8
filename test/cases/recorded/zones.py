"""Delays and drops the packets between zones. Usage: zones.py ROUND_TRIP_SECONDS LOSS_PROBABILITY.

It creates a TUN device in the caller's network namespace, prints one line, and writes each packet back to the device after its delay.
"""

import fcntl
import os
import random
import select
import struct
import sys
import time
from collections import deque
from contextlib import suppress

DEVICE_NAME = "zones"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def forward_packets(delay_seconds, loss_probability):
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", DEVICE_NAME.encode(), IFF_TUN | IFF_NO_PI))
    print("ready", flush=True)
    queue = deque()
    while True:
        select.select([device], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)
        with suppress(OSError):
            for _ in range(64):
                packet = os.read(device, 2048)
                if random.random() >= loss_probability:
                    queue.append((time.monotonic() + delay_seconds, packet))
        while queue and queue[0][0] <= time.monotonic():
            with suppress(OSError):
                os.write(device, queue.popleft()[1])


if __name__ == "__main__":
    forward_packets(float(sys.argv[1]) / 2, float(sys.argv[2]))
