"""After a restore, the gateway starts no transaction for a vehicle that nobody has authorized.

A backup is taken while a transaction is interrupted by a cap of 0 A. That vehicle resumes and leaves, and another is plugged in.
The charger reconnects during the restore. With --control the backup is taken after the second vehicle has arrived.
"""

import time

import operator_billing
from ocpp_peers import Station, format_time
from operator_billing import build_member_flags, call_station, kill_stores, run_recovery, wait_until_healthy
from store_support import IS_CONTROL, run_scenario, wait_until
from tools_support import run_cli


class AuthorizingStation(Station):
    """It draws current only in a transaction."""

    transaction_id, remote_start_count, idle_status = None, 0, "Preparing"

    def get_amps(self):
        return super().get_amps() if self.transaction_id else 0

    def get_status(self, connector):
        return super().get_status(connector) if self.transaction_id or not self.plugged_connectors else self.idle_status

    def report_change(self, connector, previous_status, status):
        self.queue_status(connector)

    def handle_call(self, action, payload):
        self.remote_start_count += action == "RemoteStartTransaction"
        return {"status": "Accepted"} if action in ("ChangeConfiguration", "RemoteStartTransaction") else super().handle_call(action, payload)

    def start_transaction(self, id_tag):
        self.transaction_id = call_station(self, "StartTransaction", {"connectorId": 1, "idTag": id_tag, "meterStart": 0, "timestamp": format_time(time.time())})["transactionId"]

    def stop_transaction(self, reason):
        call_station(self, "StopTransaction", {"transactionId": self.transaction_id, "meterStop": 0, "reason": reason, "timestamp": format_time(time.time())})
        self.transaction_id, self.idle_status = None, "Finishing"


def check_resume(cluster):
    wait_until_healthy(cluster)
    operator_billing.Station = AuthorizingStation
    station, = operator_billing.enable_ocpp(cluster, ["a"])
    cluster.call_api("PUT", "/v1/depots/north", {**cluster.call_api("GET", "/v1/topology")["depots"][0], "resume_id_tag": "DEPOT"})
    backup_path = cluster.directory / "ampgrant.backup"
    station.plug_vehicle()
    time.sleep(1)
    station.start_transaction("DRIVER")
    wait_until(station.get_amps, 40, "the first vehicle charges")
    cluster.call_api("PUT", "/v1/rules/pause", {"tier": "operator", "scope": {"depot": "north"}, "max_amps": 0})
    wait_until(lambda: not station.get_amps(), 20, "the cap pauses the vehicle")
    station.stop_transaction("Other")
    time.sleep(3)
    run_cli(cluster, "cluster", "backup", backup_path)
    cluster.call_api("DELETE", "/v1/rules/pause")
    wait_until(lambda: station.remote_start_count, 90, "the resume of the first vehicle")
    station.start_transaction("DEPOT")
    time.sleep(8)
    station.stop_transaction("EVDisconnected")
    station.plugged_connectors.clear()
    time.sleep(6)
    station.idle_status, station.remote_start_count = "Preparing", 0
    station.plug_vehicle()
    time.sleep(5)
    if station.remote_start_count:
        raise RuntimeError("the second vehicle got a remote start before the restore")
    if IS_CONTROL:
        run_cli(cluster, "cluster", "backup", backup_path)
    kill_stores(cluster)
    station.needs_reconnect = True
    time.sleep(3)
    run_recovery(cluster, "restore", backup_path, "--ignore-old-logs", *build_member_flags(cluster))
    time.sleep(4)
    cluster.send_request("DELETE", "/v1/rules/pause")
    run_cli(cluster, "cluster", "confirm", "--confirm-current")
    run_cli(cluster, "cluster", "attest", "--all")
    wait_until(lambda: station.remote_start_count, 40)
    stop_count = 0
    if station.remote_start_count:
        station.start_transaction("DEPOT")
        time.sleep(8)
        stop_count = sum(message[2] == "RemoteStopTransaction" for message in station.log if message[0] == 2)
    print(f"expected no transaction under the depot's tag; actual {station.remote_start_count} remote starts, {stop_count} remote stops, {station.get_amps()} A")
    return station.remote_start_count > stop_count


run_scenario(check_resume, api_count=1, controller_count=1, gateway_count=1)
