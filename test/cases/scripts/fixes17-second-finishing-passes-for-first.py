"""In an outage of the CSMS, the Finishing of the next driver's vehicle passes for that of the previous one."""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until


class QueueingStation(Station):
    """Ends its transaction at 0 A, and has one queue for billing messages and statuses. A triggered status bypasses it."""

    def queue_status(self, connector):
        super().queue_status(connector)
        self.billing_queue.append(self.queue.pop())

    def handle_trigger(self, requested_message, targets):
        if requested_message != "StatusNotification":
            return super().handle_trigger(requested_message, targets)
        Station.queue_status(self, targets[0])
        return {"status": "Accepted"}

    def report_state(self):
        if not self.get_offered_amps(self.connectors[1]):
            self.stop_transaction(self.connectors[1], "Other")
        super().report_state()


def check_driver():
    with start_cluster() as cluster:
        csms = Csms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a")])
        station = QueueingStation(cluster, "a")
        connector = station.connectors[1]
        time.sleep(10)
        station.plug_vehicle(id_tag=None)
        wait_until(lambda: station.get_offered_amps(connector), 20, "the charger has current")
        station.plug_vehicle()
        time.sleep(10)
        wait_until(station.get_amps, 10, "the first vehicle charges")
        csms.is_up = IS_CONTROL
        time.sleep(1)
        cluster.put_cap("yard", 0)
        wait_until(lambda: not connector.transaction, 5, "the cap ends the transaction")
        time.sleep(10)
        station.unplug_vehicle()
        time.sleep(15)
        station.plug_vehicle(id_tag="DRIVER-B")  # The local list authorizes it.
        time.sleep(5)
        cluster.put_cap("yard", 200)
        time.sleep(30)
        id_tag = (connector.transaction or {}).get("id_tag")
        return id_tag != "DRIVER-A", f"the vehicle of DRIVER-B draws {station.get_amps()} A under the id tag {id_tag}"


run_check(check_driver)
