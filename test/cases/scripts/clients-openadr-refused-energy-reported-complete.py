"""An OpenADR report that lacks energy which the record store refuses for now is marked, postponed or corrected later.

Each store has 900 MiB free while a connected charger uploads a session of 10 kWh and the report is due. The disks then get room. With --control they always have room.
"""

import subprocess
import time

import clients_connectors as connectors
from ocpp_harness import make_charger
from ocpp_peers import Station
from store_disks import AMPLE_FREE_MIB, move_stores_to_tmpfs, set_free_space
from store_support import IS_CONTROL, run_scenario, wait_until

SESSION_WH, OCPP_PORT = 10_000, 24040


def build_transaction_event(event_type, unix_seconds, register_wh):
    timestamp, has_ended = connectors.format_time(unix_seconds), event_type == "Ended"
    sample = {"measurand": "Energy.Active.Import.Register", "value": register_wh, "context": "Transaction.End" if has_ended else "Transaction.Begin"}
    return "TransactionEvent", {
        "eventType": event_type, "timestamp": timestamp, "triggerReason": "EVDeparted" if has_ended else "CablePluggedIn", "seqNo": int(has_ended), "offline": True,
        "evse": {"id": 1, "connectorId": 1}, "transactionInfo": {"transactionId": "queued", "chargingState": "Idle" if has_ended else "Charging"},
        "meterValue": [{"timestamp": timestamp, "sampledValue": [sample]}],
    }


def connect_station(cluster):
    gateway, directory = cluster.gateways[0], cluster.directory / "cluster"
    cluster.stop_node(gateway)
    cluster.run_command("init", "renew", gateway.name, "--gateway-hosts", "localhost", "--output-dir", directory)
    cluster.ca_file, cluster.ocpp_ports = str(directory / "charger-issuer/gateway-ca.crt"), [OCPP_PORT]
    cluster.passwords = {"a": cluster.run_command("init", "charger-password", "a", "--output-dir", directory).split()[0]}
    cluster.call_api("PUT", "/v1/depots/north", {"id": "north", "circuits": [{"id": "main", "rating_amps": 200}], "chargers": [make_charger("a")]})
    cluster.start_node(gateway, "--ocpp-listen", f"127.0.0.1:{OCPP_PORT}", "--ocpp-passwords", directory / "ocpp-passwords")
    station = Station(cluster, "a", subprotocols="ocpp2.0.1")
    wait_until(lambda: station.profiles and not station.queue, 60, "the setup of the station")
    time.sleep(3)
    return station


def start_client(cluster, server):
    for name, content in (("token", cluster.create_token("grid", "utility")), ("secret", "secret")):
        (cluster.directory / name).touch(mode=0o600)
        (cluster.directory / name).write_text(content)
    subprocess.Popen(["setpriv", "--pdeathsig", "KILL", cluster.binary, "openadr", "grid", "--api-url", f"http://{cluster.apis[0].address}", "--depot", "north",
                      "--token-file", cluster.directory / "token", "--server", server.url, "--client-id", "depots", "--poll-interval", "1s",
                      "--client-secret-file", cluster.directory / "secret", "--program", connectors.PROGRAM_NAME])


def check_report(cluster):
    start_seconds = (time.time() - 120) // connectors.QUARTER_SECONDS * connectors.QUARTER_SECONDS - 3600
    energy_path = f"/v1/depots/north/energy?from={connectors.format_time(start_seconds)}&until={connectors.format_time(start_seconds + 3600)}"
    move_stores_to_tmpfs(cluster)
    station, server = connect_station(cluster), connectors.MockServer()
    start_client(cluster, server)
    for store in [] if IS_CONTROL else cluster.stores:
        set_free_space(cluster, store, 900)
    time.sleep(5)
    station.queue += [build_transaction_event("Started", start_seconds + 600, 0), build_transaction_event("Ended", start_seconds + 3000, SESSION_WH)]
    time.sleep(15)
    print(f"unanswered messages of the station: {len(station.queue)}")
    server.events = [connectors.build_event("curtailment", start_seconds, "PT1H", [500], reportDescriptors=[{"payloadType": "USAGE"}])]
    time.sleep(5)
    for store in cluster.stores:
        set_free_space(cluster, store, AMPLE_FREE_MIB)
    wait_until(lambda: sum(interval["energy_wh"] for interval in cluster.call_api("GET", energy_path)["intervals"]) == SESSION_WH, 60, "the session's energy")
    time.sleep(10)
    payloads = [report["resources"][0]["intervals"][0]["payloads"] for report in server.reports]
    print(f"expected one report of the recorded {SESSION_WH / 1000} kWh; actual {payloads}")
    return len(payloads) != 1 or abs(payloads[0][0]["values"][0] * 1000 - SESSION_WH) > 10


run_scenario(check_report, api_count=1, controller_count=1, gateway_count=1)
