"""In an outage of the CSMS, a vehicle is not resumed while its charger repeats the report of the end at a constant interval."""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until


class RepeatingStation(Station):
    """Ends a transaction when its limit falls to 0 A. It does not multiply its retry interval by the number of attempts."""

    subprotocol = "ocpp1.6"

    def get_retry_delay(self):
        return super().get_retry_delay() / (1 if IS_CONTROL else max(self.attempt_count, 1))

    def report_state(self):
        super().report_state()
        if not self.get_offered_amps(self.connectors[1]):
            self.stop_transaction(self.connectors[1], "Other", "ChargingStateChanged")


def check_resume():
    with start_cluster() as cluster:
        csms = Csms(cluster, RepeatingStation.subprotocol)
        cluster.add_depot("yard", 200, [make_charger("a")])
        station = RepeatingStation(cluster, "a")
        time.sleep(10)
        station.plug_vehicle()
        time.sleep(8)
        wait_until(station.get_amps, 10, "the vehicle charges")
        csms.is_up = False
        time.sleep(2)
        cluster.put_cap("yard", 0)
        wait_until(lambda: not station.connectors[1].transaction, 5, "the cap ends the transaction")
        time.sleep(5)
        cluster.put_cap("yard", 200)
        seconds = measure_until(station.get_amps, 60)
        print(cluster.get_explanation("a"), station.settings, station.attempt_count, station.connection_count)
        return seconds is not None, f"the vehicle draws {station.get_amps()} A, {seconds or 60} s after the cap was raised"


run_check(check_resume)
