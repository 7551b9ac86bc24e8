"""A station ends its transaction at 0 A while its single message queue waits, as for the retry of a message that got an error in an outage.

The limit rises again, the station reconnects, and only then sends the stop. Its vehicle must be resumed under the resume_id_tag.
--control leaves the reconnect out. With the argument "reboot", the station reboots instead.
"""

import sys
import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until


class WaitingStation(Station):
    """Ends its transaction at 0 A, and sends no call while is_queue_waiting is set."""

    is_queue_waiting = False

    def select_call(self):
        return None if self.is_queue_waiting else super().select_call()

    def report_state(self):
        if not self.get_offered_amps(self.connectors[1]):
            self.stop_transaction(self.connectors[1], "Other")
        super().report_state()


def check_resume():
    with start_cluster() as cluster:
        Csms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a")])
        station = WaitingStation(cluster, "a")
        time.sleep(10)
        station.plug_vehicle(id_tag=None)
        wait_until(lambda: station.get_offered_amps(station.connectors[1]), 20, "the charger has current")
        station.plug_vehicle()
        time.sleep(8)
        station.is_queue_waiting = True
        cluster.put_cap("yard", 0)
        wait_until(lambda: not station.connectors[1].transaction, 5, "the cap ends the transaction")
        time.sleep(8)
        cluster.put_cap("yard", 200)
        wait_until(lambda: station.get_offered_amps(station.connectors[1]), 30, "the limit has risen")
        if not IS_CONTROL:
            station.reboot_station() if "reboot" in sys.argv else setattr(station, "needs_reconnect", True)
        time.sleep(0.5)
        station.is_queue_waiting = False
        seconds = measure_until(station.get_amps, 60)
        return seconds is not None, f"expected a resumed vehicle within 60 s, actual after {seconds} s: {cluster.get_explanation('a')['explanation']}"


run_check(check_resume)
