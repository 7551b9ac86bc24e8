"""A site node relays 150 OCPP chargers to a CSMS over its uplink of 256 kbit/s and 60 ms. The uplink fails for 100 s.

From 3 s after its return, a safety cut is saved every second. In the control, the site has no CSMS.
"""

import itertools
import socket
import ssl
import time
import types
from contextlib import suppress

from limits_network import IS_CONTROL, log_message, require_until, run_case, run_command, wait_until
from ocpp_harness import WebSocket, start_thread
from ocpp_support import Csms, Station, make_charger

CHARGER_IDS, SITE_HOST, OCPP_PORT = [f"c{index}" for index in range(150)], "10.200.4.61", 9100
CSMS_HOST, DIALED_CSMS_HOST, CSMS_PORT = "10.200.1.99", "10.201.1.99", 9000
DEPOT = {"id": "north", "site_node": True, "offline_percent": 100, "circuits": [{"id": "main", "rating_amps": 4800}], "chargers": [*map(make_charger, CHARGER_IDS)]}
CUT_COUNT, MAX_CUT_SECONDS = 20, 5


class SiteStation(Station):
    def open_connection(self):
        return WebSocket.connect(self.port, self.ca_file, self.charger_id, self.password.encode(), self.subprotocol, server_name=SITE_HOST)


class SecureCsms(Csms):
    """It has one RSA certificate, which is smaller than a public chain."""

    def __init__(self, directory):
        self.subprotocol, self.is_up, self.calls, self.replies, self.outgoing_messages = "ocpp1.6", True, [], {}, {}
        self.ids, self.connection_count, self.context = itertools.count(1), 0, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", directory / "csms.key", "-out", directory / "csms.crt", "-subj", "/CN=csms",
                    "-addext", f"subjectAltName=IP:{DIALED_CSMS_HOST}")
        self.context.load_cert_chain(directory / "csms.crt", directory / "csms.key")
        start_thread(self.accept_connections, socket.create_server((CSMS_HOST, CSMS_PORT), backlog=1000))

    def serve_connection(self, connection):
        with suppress(OSError):
            super().serve_connection(self.context.wrap_socket(connection, server_side=True))


def check_behaviour(cluster):
    site, = cluster.get_nodes("site")
    run_command("ip", "route", "add", DIALED_CSMS_HOST, "dev", "zones", "src", SITE_HOST, "congctl", "cubic")
    csms = SecureCsms(cluster.directory)
    site.command += ["--ocpp-listen", f"127.0.0.1:{OCPP_PORT}"]
    if not IS_CONTROL:
        site.command += ["--csms", f"wss://{DIALED_CSMS_HOST}:{CSMS_PORT}/ocpp", "--csms-ca", cluster.directory / "csms.crt"]
    cluster.start_nodes(cluster.get_nodes("store", "controller", "gateway", "api"))
    require_until(lambda: cluster.call_api("GET", "/v1/depots")[0] == 200, 60, "the api answers 200")
    cluster.run_cli("topology", "apply", "-f", cluster.topology_file)
    passwords = {entry["charger"]: entry["password"] for entry in cluster.call_api("POST", "/v1/charger-passwords", {"chargers": CHARGER_IDS})[1]["passwords"]}
    cluster.start_nodes([site])
    require_until(lambda: cluster.get_owners()["north"] == "site-north", 60, "the site owns the depot")
    endpoint = types.SimpleNamespace(ocpp_ports=[OCPP_PORT], ca_file=str(cluster.directory / "nodes/charger-issuer/gateway-ca.crt"), passwords=passwords, stations=[])
    stations = [SiteStation(endpoint, charger_id, meter_interval_seconds=60) for charger_id in CHARGER_IDS]
    require_until(lambda: all(len(station.profiles) >= 2 for station in stations) and (IS_CONTROL or csms.connection_count >= len(stations)), 90, "the setups")
    for station in stations:
        station.plug_vehicle()
        time.sleep(0.1)
    require_until(lambda: all(station.get_amps() == 32 for station in stations[:CUT_COUNT]), 60, "the vehicles charge")
    time.sleep(5)
    cluster.set_uplink(round_trip_ms=60, kbit_per_second=256, queue_ms=1000)
    time.sleep(15)
    cluster.set_uplink(loss_percent=100)
    time.sleep(100)
    cluster.set_uplink(round_trip_ms=60, kbit_per_second=256, queue_ms=1000)
    time.sleep(3)
    delays, conditions = [], set()

    def measure_cut(station):
        start_time = time.monotonic()
        cluster.call_api("PUT", f"/v1/rules/cut-{station.charger_id}", {"tier": "safety", "scope": {"charger": station.charger_id}, "max_amps": 10}, "safety")
        wait_until(lambda: station.get_amps() <= 10, 60)
        delays.append(round(time.monotonic() - start_time, 1))

    for station in stations[:CUT_COUNT]:
        start_thread(measure_cut, station)
        time.sleep(1)
        conditions.add(cluster.call_api("GET", "/v1/depots")[1]["depots"][0]["condition"])
    require_until(lambda: len(delays) == CUT_COUNT, 90, "all cuts are measured")
    log_message("seconds of each cut:", delays, "conditions:", conditions, "connections to the CSMS:", csms.connection_count)
    return max(delays) <= MAX_CUT_SECONDS, f"expected each cut within {MAX_CUT_SECONDS} s, actual up to {max(delays)} s"


run_case(check_behaviour, [DEPOT], zones={"store": (1,), "controller": (1, 1), "gateway": (1,), "api": (1,)})
