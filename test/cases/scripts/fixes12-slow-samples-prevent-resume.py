"""A vehicle is not resumed while the CSMS answers the periodic samples of the other connector slowly."""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until


class SequentialStation(Station):
    """Divides its limit equally among as many vehicles as get 6 A, and ends the transactions of the others."""

    subprotocol = "ocpp1.6"
    connector_count = 2
    meter_interval_seconds = 5

    def get_offered_amps(self, connector):
        limit_amps = self.get_purpose_limit("MaxProfile") or 0
        served = [other for other in self.connectors.values() if other is connector or other.transaction][:int(limit_amps // 6)]
        return min(limit_amps / len(served), self.connector_max_amps) if connector in served else 0

    def report_state(self):
        super().report_state()
        for connector in self.connectors.values():
            if not self.get_offered_amps(connector):
                self.stop_transaction(connector, "Other", "ChargingStateChanged")


class SlowCsms(Csms):
    delay_seconds = 0

    def handle_call(self, charger_id, action, payload):
        time.sleep(self.delay_seconds)
        print(time.strftime("%X"), action, str(payload)[:130])
        return super().handle_call(charger_id, action, payload)


def check_resume():
    with start_cluster() as cluster:
        csms = SlowCsms(cluster, SequentialStation.subprotocol)
        cluster.add_depot("yard", 200, [make_charger("a", {"connectors": 2, "limit_mode": "station"})])
        station = SequentialStation(cluster, "a")
        time.sleep(10)
        station.plug_vehicle(1)
        wait_until(lambda: station.get_amps() == 32, 20, "the first vehicle charges")
        station.plug_vehicle(2, "DRIVER-B")
        time.sleep(6)
        cluster.put_cap("yard", 10)
        wait_until(lambda: not station.connectors[2].transaction, 5, "the second transaction ends")
        time.sleep(2)
        csms.delay_seconds = 0 if IS_CONTROL else 3.3
        time.sleep(6)
        cluster.put_cap("yard", 200)
        seconds = measure_until(lambda: station.connectors[2].transaction, 60)
        print(cluster.get_explanation("a"))
        return seconds is not None, f"the second vehicle draws {station.get_connector_amps(station.connectors[2])} A, {seconds or 60} s after the cap was raised"


run_check(check_resume)
