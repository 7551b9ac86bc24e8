"""A driver unplugs 3 s after the start, and the CSMS takes 2 s for each reply. The empty OCPP 1.6 charger then keeps its neighbour at 0 A."""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until


class SlowCsms(Csms):
    reply_delay_seconds = 0

    def handle_call(self, charger_id, action, payload):
        time.sleep(self.reply_delay_seconds)
        return super().handle_call(charger_id, action, payload)


def check_neighbour():
    with start_cluster() as cluster:
        csms = SlowCsms(cluster)
        cluster.add_depot("yard", 40, [make_charger("a"), make_charger("b")])
        cluster.put_cap("yard", 10)
        station, neighbour = Station(cluster, "a", meter_interval_seconds=10), Station(cluster, "b", meter_interval_seconds=10)
        time.sleep(12)
        neighbour.plug_vehicle()
        wait_until(lambda: neighbour.get_amps() == 10, 30, "the neighbour draws 10 A")
        csms.reply_delay_seconds = 0 if IS_CONTROL else 2
        station.plug_vehicle(id_tag="DRIVER-B")
        time.sleep(3)
        station.unplug_vehicle()
        wait_until(lambda: csms.list_payloads("StopTransaction"), 30, "the CSMS has the stop")
        csms.reply_delay_seconds = 0
        time.sleep(15)
        seconds = measure_until(lambda: neighbour.get_amps() == 10, 120)
        print([(action, payload.get("status")) for charger_id, action, payload in csms.calls if charger_id == "a"])
        print(cluster.get_explanation("a")["explanation"], cluster.get_explanation("b")["explanation"])
        return seconds is not None, f"the neighbour draws {neighbour.get_amps()} A; the empty charger demands {cluster.get_explanation('a')['demand_max_amps']} A"


run_check(check_neighbour)
