"""Gateways must count each connected charger that the last step of a CA rotation locks out.

An OCPP station with security profile 2 trusts only the first gateway CA. The rotation is finished only if
ampgrant_gateway_previous_ca_connections is 0. With --control the station gets the new CA file after the step "issue".
"""

import json
import shutil
import subprocess
import time

from ocpp_harness import make_charger, measure_until, start_cluster, wait_until
from recovery_support import IS_CONTROL, ConformingStation, read_metrics, run_in_network_namespace


def check_rotation():
    with start_cluster() as cluster:
        cluster.kill_node(cluster.get_nodes("sim")[0])  # Its native charger has a certificate, and would be counted.
        issuer_ca_file, cluster.ca_file = cluster.ca_file, shutil.copy(cluster.ca_file, cluster.directory / "station-ca.crt")
        cluster.add_depot("yard", 40, [make_charger("a")])
        station = ConformingStation(cluster, "a")
        station.plug_vehicle()
        wait_until(lambda: len(station.profiles) == 2 and station.get_amps() == 32, 30, "the station has its profiles and 32 A")

        def rotate_authorities(*arguments):
            subprocess.run([cluster.binary, "init", "rotate", *arguments, "--output-dir", cluster.directory / "nodes"], check=True, stdout=subprocess.DEVNULL)
            time.sleep(5)

        rotate_authorities("trust")
        rotate_authorities("issue")
        if IS_CONTROL:
            shutil.copy(issuer_ca_file, cluster.ca_file)
        counted = sum(sum(read_metrics(node["metrics_url"], "ampgrant_gateway_previous_ca_connections").values()) for node in cluster.gateways)
        is_logged = any("previous CA" in json.loads(line).get("msg", "") for node in cluster.gateways for line in open(node["log_file"]))
        if (counted or is_logged) and not IS_CONTROL:
            print(f"expected the station to be counted or logged; got previous_ca_connections={counted:.0f}, is_logged={is_logged}")
            return False
        rotate_authorities("finish", "--confirm-chargers-updated")

        connection_count, station.needs_reconnect = station.connection_count, True
        is_locked_out = measure_until(lambda: station.connection_count > connection_count, 10) is None
        cluster.put_cap("yard", 10)
        measure_until(lambda: cluster.is_cap_enforced("yard"), 15)
        print(f"last_error={station.last_error!r}; {station.get_amps()} A under a safety cap of 10 A")
        print(f"expected no lockout at previous_ca_connections=0; got previous_ca_connections={counted:.0f}, is_locked_out={is_locked_out}")
        return is_locked_out


run_in_network_namespace(check_rotation)
