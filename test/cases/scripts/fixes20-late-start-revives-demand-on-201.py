"""A driver leaves after 3 s, and the CSMS takes 3 s for each reply. The empty OCPP 2.0.1 charger then keeps its neighbour at 0 A."""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until


class SlowCsms(Csms):
    reply_delay_seconds = 0

    def handle_call(self, charger_id, action, payload):
        time.sleep(self.reply_delay_seconds)
        return super().handle_call(charger_id, action, payload)


def check_neighbour():
    with start_cluster() as cluster:
        csms = SlowCsms(cluster, "ocpp2.0.1")
        cluster.add_depot("yard", 40, [make_charger("a"), make_charger("b")])
        cluster.put_cap("yard", 10)
        station, neighbour = (Station(cluster, charger_id, meter_interval_seconds=10, subprotocol="ocpp2.0.1") for charger_id in "ab")
        time.sleep(12)
        neighbour.plug_vehicle()
        wait_until(lambda: neighbour.get_amps() == 10, 30, "the neighbour draws 10 A")
        csms.reply_delay_seconds = 0 if IS_CONTROL else 3
        time.sleep(1.05 - time.time() % 1)  # The timestamps have whole seconds.
        station.plug_vehicle(id_tag="DRIVER-B")
        time.sleep(1.5)
        with station.lock:
            station.stop_transaction(station.connectors[1], "Local", "StopAuthorized")
        time.sleep(1)
        station.unplug_vehicle()
        wait_until(lambda: not station.queue and not station.billing_queue, 90, "the charger's queues are empty")
        csms.reply_delay_seconds = 0
        time.sleep(15)
        seconds = measure_until(lambda: neighbour.get_amps() == 10 and not cluster.get_explanation("a")["demand_max_amps"], 90)
        print([(payload.get("connectorStatus") or payload.get("eventType"), payload.get("timestamp")) for charger_id, _, payload in csms.calls if charger_id == "a"])
        return seconds is not None, f"the neighbour draws {neighbour.get_amps()} A; the empty charger demands {cluster.get_explanation('a')['demand_max_amps']} A"


run_check(check_neighbour)
