#!/usr/bin/env python3
"""A CSMS answers each refused start with the transaction id 0. The stop of one connector must not change another's session or register.

A blocked driver tries connector 1 and then connector 2, whose lifetime register is 3 MWh higher. In the control, each refusal has its own id.
"""

import time

from gateway_metering import RECORD_DELAY_SECONDS, MeteredStation, list_sessions
from ocpp_support import IS_CONTROL, Csms, make_charger, run_check, start_cluster, wait_until


class RefusingCsms(Csms):
    def handle_call(self, charger_id, action, payload):
        result = super().handle_call(charger_id, action, payload)
        if action == "StartTransaction" and payload["idTag"] == "BLOCKED":
            return {"idTagInfo": {"status": "Blocked"}, "transactionId": result["transactionId"] if IS_CONTROL else 0}
        return result


class DeauthorizingStation(MeteredStation):
    """Has StopTransactionOnInvalidId, and repeats the assigned id in its stop."""

    connector_count = 2

    def select_call(self):
        call = super().select_call()
        if call and "transactionId" in call[1] and call[2]["id"] is not None:
            call[1]["transactionId"] = call[2]["id"]
        return call

    def handle_reply(self, call, reply):
        super().handle_reply(call, reply)
        if call[0] == "StartTransaction" and reply[0] == 3 and reply[2]["idTagInfo"]["status"] != "Accepted":
            self.stop_transaction(self.connectors[call[1]["connectorId"]], "DeAuthorized")


def check_energy():
    with start_cluster() as cluster:
        RefusingCsms(cluster)
        cluster.add_depot("yard", 100, [make_charger("a", {"connectors": 2}, max_amps=64, min_amps=12)])
        station = DeauthorizingStation(cluster, "a")
        with station.lock:
            station.connectors[2].energy_wh += 3_000_000
        wait_until(lambda: len(station.profiles) == 2, 30, "the setup")
        for connector_id, id_tag in ((1, "BLOCKED"), (2, "BLOCKED"), (1, "DRIVER-A")):
            station.plug_vehicle(connector_id, id_tag)
            time.sleep(5)
            station.unplug_vehicle(connector_id)
            wait_until(lambda: not station.billing_queue, 30, "an empty queue")
            time.sleep(4)
        time.sleep(RECORD_DELAY_SECONDS)
        sessions = list_sessions(cluster, "yard")
        expected = ([("finished", energy_wh) for energy_wh in station.session_energies_wh], sum(station.session_energies_wh))
        actual = ([(session["state"], session["energy_wh"]) for session in sessions], cluster.send_request("GET", "/v1/depots/yard/energy")[1]["summary"]["energy_wh"])
        return actual == expected, f"expected the sessions {expected[0]} and a total of {expected[1]} Wh, got {actual[0]} and {actual[1]} Wh"


run_check(check_energy)
