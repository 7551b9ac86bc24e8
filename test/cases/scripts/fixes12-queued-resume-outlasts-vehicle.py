"""A remote start that waits behind a slow call of the CSMS is still sent after the charger has reported a change of vehicles."""

import threading
import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until


class EndingStation(Station):
    """Ends a transaction at 0 A. It answers ClearCache after 9 s, and sends its own calls meanwhile."""

    subprotocol = "ocpp1.6"
    connector_count = 2

    def report_state(self):
        super().report_state()
        for connector in self.connectors.values():
            if not self.get_offered_amps(connector):
                self.stop_transaction(connector, "Other", "ChargingStateChanged")

    def send_result(self, message_id):
        with self.lock:
            self.websocket.send_message([3, message_id, {"status": "Accepted"}])

    def handle_call(self, action, payload):
        print(time.strftime("%X"), "to the charger:", action, str(payload)[:100])
        if action != "ClearCache":
            return super().handle_call(action, payload)
        threading.Timer(0 if IS_CONTROL else 9, self.send_result, [self.log[-1][1]]).start()
        return None


class LoggingCsms(Csms):
    def handle_call(self, charger_id, action, payload):
        print(time.strftime("%X"), action, str(payload)[:330])
        return super().handle_call(charger_id, action, payload)


def check_driver():
    with start_cluster() as cluster:
        csms = LoggingCsms(cluster, EndingStation.subprotocol)
        cluster.add_depot("yard", 200, [make_charger("a", {"connectors": 2, "limit_mode": "station"})])
        station = EndingStation(cluster, "a")
        time.sleep(10)
        station.plug_vehicle()
        time.sleep(8)
        wait_until(station.get_amps, 10, "the first vehicle charges")
        station.plug_vehicle(2, "DRIVER-B")
        time.sleep(3)
        cluster.put_cap("yard", 0)
        wait_until(lambda: not station.connectors[1].transaction, 5, "the cap ends the transaction")
        time.sleep(3)
        cluster.put_cap("yard", 200)
        wait_until(lambda: station.get_offered_amps(station.connectors[1]), 30, "the charger has current again")
        time.sleep(1.5)
        csms.queue_call("a", "ClearCache", {})
        time.sleep(0.9)
        station.unplug_vehicle()
        time.sleep(3.5)
        station.plug_vehicle(id_tag=None)
        time.sleep(10)
        id_tag = (station.connectors[1].transaction or {}).get("id_tag")
        return id_tag is None, f"the second vehicle, whose driver has presented no tag, draws {station.get_connector_amps(station.connectors[1])} A under the id tag {id_tag}"


run_check(check_driver)
