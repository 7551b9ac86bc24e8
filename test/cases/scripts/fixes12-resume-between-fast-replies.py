"""A resume is sent between two replies of 0.4 s, while a change of vehicles still waits in the queue of the station."""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until


class QueueingStation(Station):
    """Ends its transactions at 0 A. It queues statuses in order with its billing messages."""

    subprotocol = "ocpp1.6"
    connector_count = 6

    def queue_status(self, connector):
        super().queue_status(connector)
        self.billing_queue.append(self.queue.pop())

    def handle_call(self, action, payload):
        print(time.strftime("%X"), "to the charger:", action, str(payload)[-170:])
        return super().handle_call(action, payload)

    def report_state(self):
        super().report_state()
        for connector in self.connectors.values():
            if not self.get_offered_amps(connector):
                self.stop_transaction(connector, "Other", "ChargingStateChanged")


class SlowCsms(Csms):
    delay_seconds = 0

    def handle_call(self, charger_id, action, payload):
        time.sleep(self.delay_seconds)
        print(time.strftime("%X"), action, str(payload)[:330])
        return super().handle_call(charger_id, action, payload)


def check_driver():
    with start_cluster() as cluster:
        csms = SlowCsms(cluster, QueueingStation.subprotocol)
        cluster.add_depot("yard", 200, [make_charger("a", {"connectors": QueueingStation.connector_count, "limit_mode": "station"}) | {"max_amps": 128}])
        station = QueueingStation(cluster, "a")
        time.sleep(10)
        for connector_id in station.connectors:
            station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
            time.sleep(2.5)
        wait_until(lambda: all(map(station.get_connector_amps, station.connectors.values())), 20, "all vehicles charge")
        csms.delay_seconds = 0 if IS_CONTROL else 0.4
        cluster.put_cap("yard", 0)
        wait_until(lambda: not station.connectors[1].transaction, 5, "the cap ends the transaction")
        time.sleep(1)
        station.unplug_vehicle()
        time.sleep(3)
        station.plug_vehicle(id_tag=None)
        cluster.put_cap("yard", 200)
        time.sleep(20)
        id_tag = (station.connectors[1].transaction or {}).get("id_tag")
        return id_tag is None, f"the second vehicle, whose driver has presented no tag, draws {station.get_connector_amps(station.connectors[1])} A under the id tag {id_tag}"


run_check(check_driver)
