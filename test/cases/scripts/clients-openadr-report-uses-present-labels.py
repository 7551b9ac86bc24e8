"""An aggregate report of a past hour has the energy of the depots that had the labels in that hour.

The depot's charger uploads a session of 10 kWh in that hour. The depot is then removed, before the report is sent. In the control, it stays.
"""

import time

import clients_connectors as connectors
import clients_support
import ocpp_harness
import ocpp_peers

SESSION_WH = 10_000
LABELS = {"region": "north"}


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
    with ocpp_harness.start_cluster() as cluster:
        def sum_recorded_wh() -> int:
            return sum(interval["energy_wh"] for interval in cluster.send_request("GET", energy_path)[1]["intervals"])

        def put_depot(depot: dict) -> None:
            status, response = cluster.send_request("PUT", f"/v1/depots/{depot['id']}?allow_loosening=true", depot)
            if status != 200:
                raise RuntimeError(f"PUT depot {depot['id']} returned {status}: {response}")

        cluster.add_depot("north", 32, [ocpp_harness.make_charger("north-1")])
        depot = cluster.send_request("GET", "/v1/depots/north")[1]
        put_depot({**depot, "labels": LABELS})
        put_depot(connectors.build_depot("south", labels=LABELS))
        station = ocpp_peers.Station(cluster, "north-1", subprotocols="ocpp2.0.1")
        ocpp_harness.wait_until(lambda: cluster.get_explanation("north-1").get("connected"), 30, "the charger's connection")
        time.sleep(3)
        station.queue += [build_transaction_event("Started", start_seconds + 600, 0), build_transaction_event("Ended", start_seconds + 3000, SESSION_WH)]
        ocpp_harness.wait_until(lambda: sum_recorded_wh() == SESSION_WH, 40, "the session's energy")
        if not clients_support.IS_CONTROL:
            print("removal:", cluster.send_request("DELETE", "/v1/depots/north"))
        time.sleep(2)
        server = connectors.MockServer()
        server.events = [connectors.build_event("curtailment", start_seconds, "PT1H", [500], reportDescriptors=[{"payloadType": "USAGE", "aggregate": True}])]
        with connectors.run_openadr(cluster, server, "--labels", "region=north"):
            server.wait_for_polls(4)
        recorded_wh = sum_recorded_wh()
    reported_kwh = [report["resources"][0]["intervals"][0]["payloads"][0]["values"][0] for report in server.reports]
    return len(reported_kwh) == 1 and abs(reported_kwh[0] * 1000 - recorded_wh) < 10, f"expected a report of the recorded {recorded_wh / 1000} kWh, got {reported_kwh} kWh"


clients_support.run_test(check)
