"""In an outage of the CSMS, only the first of two vehicles that a limit has stopped is resumed."""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until


class EndingStation(Station):
    """Ends its transactions at 0 A."""

    connector_count = 2

    def report_state(self):
        super().report_state()
        for connector in self.connectors.values():
            if not self.get_offered_amps(connector):
                self.stop_transaction(connector, "Other", "ChargingStateChanged")

    def handle_call(self, action, payload):
        print(time.strftime("%X"), "to the charger:", action, str(payload)[:120])
        return super().handle_call(action, payload)


def check_resume():
    with start_cluster() as cluster:
        csms = Csms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a", {"connectors": 2, "limit_mode": "station"})])
        station = EndingStation(cluster, "a")
        time.sleep(10)
        station.plug_vehicle(1)
        wait_until(lambda: station.get_amps() == 32, 20, "the first vehicle charges")
        station.plug_vehicle(2, "DRIVER-B")
        time.sleep(8)
        csms.is_up = IS_CONTROL
        time.sleep(1)
        cluster.put_cap("yard", 0)
        wait_until(lambda: not station.connectors[2].transaction, 5, "the second transaction ends")
        time.sleep(15)
        cluster.put_cap("yard", 200)
        seconds = measure_until(lambda: station.connectors[2].transaction, 45)
        fault = cluster.get_explanation("a").get("fault")
        csms.is_up = True
        recovery_seconds = measure_until(lambda: station.connectors[2].transaction, 50)
        return seconds is not None, f"the second vehicle was resumed after {seconds} s in the outage, and {recovery_seconds} s after it; fault in the outage: {fault}"


run_check(check_resume)
