"""A retired device exchanges no message with the CSMS under the id of its replacement.

It keeps reconnecting with its old password, offers both OCPP versions, and has a transaction in its queue. In the control it stays off.
"""

import subprocess
import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until


def check_lockout():
    with start_cluster() as cluster:
        csms = Csms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a")])
        retired = Station(cluster, "a", reconnect_delay_seconds=0.25)
        wait_until(lambda: retired.settings["TransactionMessageRetryInterval"] == "1", 30, "the setup")
        print("retire:", cluster.send_request("POST", "/v1/chargers/a/retire"))
        retired.last_error = ""
        wait_until(lambda: "close frame" in retired.last_error, 30, "the lockout")
        print("the retired device is told:", retired.last_error)
        retired.is_online = False
        command = [cluster.binary, "init", "charger-password", "a", "--output-dir", str(cluster.directory / "nodes")]
        cluster.passwords["a"] = subprocess.check_output(command, text=True).strip()
        replacement = Station(cluster, "a")
        wait_until(lambda: len(replacement.profiles) == 2, 30, "the setup of the replacement")
        connection_count = csms.connection_count
        retired.plug_vehicle(id_tag="FROM-RETIRED-DEVICE")
        retired.report_state()
        retired.queue.clear()
        retired.subprotocol = "ocpp2.0.1, ocpp1.6"
        retired.is_online = not IS_CONTROL
        time.sleep(20)
        connection_count, message_count = csms.connection_count - connection_count, len(csms.list_payloads("StartTransaction"))
        return connection_count == message_count == 0, (
            f"expected no connection and no message of the retired device at the CSMS, got {connection_count} connections and {message_count} StartTransaction")


run_check(check_lockout)
