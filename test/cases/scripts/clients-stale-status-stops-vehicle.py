"""A vehicle that began to charge while its charger was offline is not stopped by the reconnect.

Like MicroOcpp, the station then sends its queued statuses in order, with their timestamps. The CSMS takes 1 s for each.
The charger has the default timers. In the control, the first vehicle stays.
"""

import time

from ocpp_support import IS_CONTROL, Csms, Station, measure_until, run_check, start_cluster, wait_until


class SlowCsms(Csms):
    def handle_call(self, charger_id, action, payload):
        time.sleep(1 if action == "StatusNotification" else 0)
        return super().handle_call(charger_id, action, payload)


def check_charging():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 200, [{"id": "a", "circuit": "main", "max_amps": 32, "protocol": "ocpp", "ocpp": {"trust": "leased"}}])
        SlowCsms(cluster)
        station = Station(cluster, "a")
        wait_until(lambda: len(station.list_calls("ChangeConfiguration")) >= 2, 20, "the setup")
        station.plug_vehicle()
        time.sleep(5)
        wait_until(lambda: station.get_amps() == 32, 80, "a draw of 32 A")
        time.sleep(3)
        station.is_online = False
        time.sleep(1)
        if not IS_CONTROL:
            station.unplug_vehicle()
            time.sleep(2)
            station.plug_vehicle(id_tag="DRIVER-B")
        time.sleep(20)
        wait_until(lambda: station.get_amps() == 32, 1, "a draw of 32 A while offline")
        station.is_online = True
        if measure_until(lambda: station.get_amps() == 0, 12) is None:
            return True, "the vehicle kept its current"
        stopped_seconds = measure_until(lambda: station.get_amps() > 0, 80)
        return False, f"expected no stop on an empty 200 A circuit, but a status that was 22 s old stopped the vehicle for {stopped_seconds} s"


run_check(check_charging)
