"""In OCPP 1.6, a queued Finishing without the optional timestamp counts as current, so the next vehicle is billed to the previous driver."""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until


class QueueingStation(Station):
    """Ends a transaction at 0 A. It queues statuses in order with its billing messages."""

    subprotocol = "ocpp1.6"
    meter_interval_seconds = 5

    def queue_status(self, connector):
        super().queue_status(connector)
        if not IS_CONTROL:
            del self.queue[-1][1]["timestamp"]
        self.billing_queue.append(self.queue.pop())

    def report_state(self):
        super().report_state()
        if not self.get_offered_amps(self.connectors[1]):
            self.stop_transaction(self.connectors[1], "Other", "ChargingStateChanged")


class SlowCsms(Csms):
    delay_seconds = 0

    def handle_call(self, charger_id, action, payload):
        time.sleep(self.delay_seconds)
        print(time.strftime("%X"), action, str(payload)[:330])
        return super().handle_call(charger_id, action, payload)


def check_driver():
    with start_cluster() as cluster:
        csms = SlowCsms(cluster, QueueingStation.subprotocol)
        cluster.add_depot("yard", 200, [make_charger("a")])
        station = QueueingStation(cluster, "a")
        time.sleep(10)
        station.plug_vehicle()
        time.sleep(8)
        wait_until(station.get_amps, 10, "the first vehicle charges")
        csms.is_up = False
        time.sleep(10)
        cluster.put_cap("yard", 0)
        wait_until(lambda: not station.connectors[1].transaction, 5, "the cap ends the transaction")
        time.sleep(5)
        station.unplug_vehicle()
        time.sleep(5)
        station.plug_vehicle(id_tag=None)
        cluster.put_cap("yard", 200)
        call_count, csms.delay_seconds, csms.is_up = len(csms.calls), 2.5, True
        wait_until(lambda: not station.billing_queue, 150, "the billing queue is empty")
        time.sleep(5)
        id_tags = [payload["idTag"] for _, action, payload in csms.calls[call_count:] if action == "StartTransaction"]
        return not id_tags, f"the second vehicle, whose driver has presented no tag, has transactions in the CSMS under the id tags {id_tags}"


run_check(check_driver)
