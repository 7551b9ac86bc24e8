#!/usr/bin/env python3
"""A site is offline, and so is its CSMS. A station's clock-aligned samples get errors, and it does not repeat them. It must stay connected.

The samples follow each other directly, which shortens hours to minutes. A vehicle arrives after ARRIVAL_SAMPLE_COUNT of them.
In the control, the station sends no clock-aligned samples.
"""

import os
import signal
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

from ocpp_harness import WebSocket
from ocpp_support import Csms, Station, make_charger
from sites_support import IS_CONTROL, make_depot, run_scenario, wait_until

ARRIVAL_SAMPLE_COUNT, SAMPLE_SECONDS, OBSERVATION_SECONDS = 60, 3.2, 180
DEPOT = make_depot("north", 1, 100, offline_percent=100, site_node=True)


class SamplingStation(Station):
    subprotocol = "ocpp2.0.1"
    sample_due_at, sample_count = float("inf"), 0

    def open_connection(self):
        return WebSocket.connect(self.port, self.ca_file, self.charger_id, self.password.encode(), self.subprotocol, server_name="site-north.site.ampgrant")

    def report_state(self):
        super().report_state()
        if time.monotonic() >= self.sample_due_at and not self.queue:
            self.sample_due_at, self.sample_count = time.monotonic() + SAMPLE_SECONDS, self.sample_count + 1
            sample = {"measurand": "Energy.Active.Import.Register", "context": "Sample.Clock", "value": int(self.connectors[1].energy_wh)}
            if not IS_CONTROL:
                self.queue.append(("MeterValues", {"evseId": 0, "meterValue": [{"timestamp": self.format_timestamp(), "sampledValue": [sample]}]}, None))


def check_connection(fleet):
    fleet.wait_for_site("north")
    site = fleet.get_site("north")
    directory = Path(site["log_file"]).parents[1]

    def enable_proxy(port):
        fleet.stop_node(site, signal.SIGKILL)
        time.sleep(1)
        site["command"] += ["--csms", f"ws://127.0.0.1:{port}/ocpp"]
        fleet.start_node(site)
        time.sleep(3)

    csms = Csms(SimpleNamespace(enable_proxy=enable_proxy), SamplingStation.subprotocol)
    fleet.wait_for_site("north")
    charger = make_charger("bus", {"trust": "leased", "lease_seconds": 60}, circuit="root")
    fleet.call_api("PUT", "/v1/depots/north", {**DEPOT, "chargers": [*DEPOT["chargers"], charger]})
    password_csv = subprocess.check_output([os.environ["AMPGRANT_BINARY"], "password", "create", "bus", "--cluster", directory / "cluster.json"], text=True)
    station = SamplingStation(SimpleNamespace(ocpp_ports=[int(site["ocpp_address"].split(":")[1])], ca_file=directory / "nodes/charger-issuer/gateway-ca.crt",
                                              passwords={"bus": password_csv.split()[-1].split(",")[-1]}, stations=[]), "bus")
    wait_until(lambda: len(station.profiles) == 2, 60, "the setup")
    time.sleep(5)
    fleet.cut_uplink("north")
    csms.is_up, station.sample_due_at, initial_count = False, 0, station.connection_count
    wait_until(lambda: station.sample_count >= ARRIVAL_SAMPLE_COUNT, 250, f"{ARRIVAL_SAMPLE_COUNT} samples")
    station.plug_vehicle()
    wait_until(station.get_amps, 30, "current for the vehicle")
    stopped_seconds = 0
    for second in range(OBSERVATION_SECONDS):
        time.sleep(1)
        stopped_seconds += not station.get_amps()
        if second % 10 == 0:
            fleet.log(f"{station.get_amps()} A, {station.connection_count} connections, last error: {station.last_error}")
    close_count = station.connection_count - initial_count
    return not close_count and not stopped_seconds, \
        f"expected no disconnect and no stop in {OBSERVATION_SECONDS} s, got {close_count} disconnects and {stopped_seconds} s at 0 A ({station.last_error})"


run_scenario([DEPOT], check_connection, "--stores", "1", "--sites")
