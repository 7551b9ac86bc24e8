"""An OpenADR report keeps MISSING for 2 minutes after a charger's return, and gets its uploaded energy, also if the client restarts in that time.

The charger uploads a session of 10 kWh about 10 s after its return. With --control the client does not restart.
"""

import time
from contextlib import ExitStack

import clients_connectors as connectors
import clients_support
import ocpp_harness
import ocpp_peers

SESSION_WH = 10_000


def build_transaction_event(event_type: str, unix_seconds: float, register_wh: int) -> tuple[str, dict]:
    timestamp, has_ended = connectors.format_time(unix_seconds), event_type == "Ended"
    sample = {"measurand": "Energy.Active.Import.Register", "value": register_wh, "context": "Transaction.End" if has_ended else "Transaction.Begin"}
    return "TransactionEvent", {
        "eventType": event_type, "timestamp": timestamp, "triggerReason": "EVDeparted" if has_ended else "CablePluggedIn", "seqNo": int(has_ended), "offline": True,
        "evse": {"id": 1, "connectorId": 1}, "transactionInfo": {"transactionId": "queued", "chargingState": "Idle" if has_ended else "Charging"},
        "meterValue": [{"timestamp": timestamp, "sampledValue": [sample]}],
    }


def check() -> tuple[bool, str]:
    start_seconds = (time.time() - 120) // connectors.QUARTER_SECONDS * connectors.QUARTER_SECONDS - 3600
    energy_path = f"/v1/depots/north/energy?from={connectors.format_time(start_seconds)}&until={connectors.format_time(start_seconds + 3600)}"
    with ocpp_harness.start_cluster() as cluster, ExitStack() as clients:
        cluster.add_depot("north", 32, [ocpp_harness.make_charger("north-1")])
        server = connectors.MockServer()
        server.events = [connectors.build_event("curtailment", start_seconds, "PT1H", [500], reportDescriptors=[{"payloadType": "USAGE"}])]
        clients.enter_context(connectors.run_openadr(cluster, server, "--depot", "north"))
        ocpp_harness.wait_until(lambda: "MISSING" in str(server.reports), 30, "a report with MISSING")
        station = ocpp_peers.Station(cluster, "north-1", subprotocols="ocpp2.0.1")
        ocpp_harness.wait_until(lambda: cluster.get_explanation("north-1").get("connected"), 30, "the charger's connection")
        time.sleep(6)
        if not clients_support.IS_CONTROL:
            clients.close()
            clients.enter_context(connectors.run_openadr(cluster, server, "--depot", "north"))
        time.sleep(4)
        station.queue += [build_transaction_event("Started", start_seconds + 600, 0), build_transaction_event("Ended", start_seconds + 3000, SESSION_WH)]
        ocpp_harness.wait_until(lambda: sum(interval["energy_wh"] for interval in cluster.send_request("GET", energy_path)[1]["intervals"]) == SESSION_WH, 40, "the energy")
        server.wait_for_polls(12)
    payloads = [report["resources"][0]["intervals"][0]["payloads"] for report in server.reports]
    return len(payloads) == 1 and abs(payloads[0][0]["values"][0] * 1000 - SESSION_WH) < 10, f"expected one report of the recorded 10 kWh, got {payloads}"


clients_support.run_test(check)
