"""In an outage of the CSMS, a 2.0.1 charger with a separate queue for statuses is not resumed after a cap of 0 A."""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until


class EndingStation(Station):
    """Ends its transaction at 0 A."""

    subprotocol = "ocpp2.0.1"

    def report_state(self):
        if not self.get_offered_amps(self.connectors[1]):
            self.stop_transaction(self.connectors[1], "Other", "ChargingStateChanged")
        super().report_state()


def check_resume():
    with start_cluster() as cluster:
        csms = Csms(cluster, EndingStation.subprotocol)
        cluster.add_depot("yard", 200, [make_charger("a")])
        station = EndingStation(cluster, "a")
        time.sleep(10)
        station.plug_vehicle(id_tag=None)
        wait_until(lambda: station.get_offered_amps(station.connectors[1]), 20, "the charger has current")
        station.plug_vehicle()
        time.sleep(10)
        csms.is_up = IS_CONTROL
        time.sleep(1)
        cluster.put_cap("yard", 0)
        wait_until(lambda: not station.connectors[1].transaction, 5, "the cap ends the transaction")
        time.sleep(15)
        cluster.put_cap("yard", 200)
        seconds = measure_until(station.get_amps, 45)
        csms.is_up = True
        return seconds is not None, f"the vehicle was resumed after {seconds} s in the outage, and {measure_until(station.get_amps, 50)} s after it"


run_check(check_resume)
