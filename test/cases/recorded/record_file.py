"""The record: one JSON object on each line, with `kind` and `time` in seconds of the recorder's monotonic clock.

A message is recorded before it is sent and after it is received. The first line has the wall clock of time 0.
"""

import json
import lzma
import threading
import time

FORMAT_VERSION = 1


class RecordWriter:
    """It is safe for concurrent use."""

    def __init__(self, path, **header):
        self.file, self.lock = open(path, "x"), threading.Lock()
        self.monotonic_origin, self.unix_origin = time.monotonic(), time.time()
        self.add_event("header", format_version=FORMAT_VERSION, unix_origin=self.unix_origin, **header)

    def get_time(self):
        return round(time.monotonic() - self.monotonic_origin, 6)

    def add_event(self, kind, **fields):
        line = json.dumps({"time": self.get_time(), "kind": kind, **fields}, separators=(",", ":")) + "\n"
        with self.lock:
            if not self.file.closed:
                self.file.write(line)

    def close(self):
        with self.lock:
            self.file.close()


def read_record(path):
    """Return the events of a plain or xz-compressed record in time order."""
    with (lzma.open if str(path).endswith(".xz") else open)(path, "rt") as file:
        events = sorted(map(json.loads, file), key=lambda event: event["time"])
    if not events or events[0].get("format_version") != FORMAT_VERSION:
        raise ValueError(f"{path} is not a record of format version {FORMAT_VERSION}")
    return events
