"""A resume is sent while the statuses of a change of vehicles wait behind the charger's unanswered report of the end."""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until


class EndingStation(Station):
    """Ends a transaction at 0 A."""

    subprotocol = "ocpp1.6"

    def report_state(self):
        super().report_state()
        if not self.get_offered_amps(self.connectors[1]):
            self.stop_transaction(self.connectors[1], "Other", "ChargingStateChanged")


class SlowCsms(Csms):
    end_delay_seconds = 0

    def handle_call(self, charger_id, action, payload):
        if action == "StopTransaction" or payload.get("eventType") == "Ended":
            time.sleep(self.end_delay_seconds)
        print(time.strftime("%X"), action, str(payload)[:330])
        return super().handle_call(charger_id, action, payload)


def check_driver():
    with start_cluster() as cluster:
        csms = SlowCsms(cluster, EndingStation.subprotocol)
        cluster.add_depot("yard", 200, [make_charger("a")])
        station = EndingStation(cluster, "a")
        time.sleep(10)
        station.plug_vehicle(id_tag="EARLIER")
        time.sleep(6)
        csms.is_up = IS_CONTROL
        time.sleep(1)
        station.unplug_vehicle()
        time.sleep(6)
        csms.is_up = True
        wait_until(lambda: not station.billing_queue, 60, "the billing queue is empty after the outage")
        time.sleep(5)
        station.plug_vehicle()
        time.sleep(8)
        wait_until(station.get_amps, 10, "the first vehicle charges")
        csms.end_delay_seconds = 12
        cluster.put_cap("yard", 0)
        wait_until(lambda: not station.connectors[1].transaction, 5, "the cap ends the transaction")
        time.sleep(1)
        station.unplug_vehicle()
        time.sleep(4)
        station.plug_vehicle(id_tag=None)
        cluster.put_cap("yard", 200)
        time.sleep(20)
        id_tag = (station.connectors[1].transaction or {}).get("id_tag")
        return id_tag is None, f"the second vehicle, whose driver has presented no tag, draws {station.get_amps()} A under the id tag {id_tag}"


run_check(check_driver)
