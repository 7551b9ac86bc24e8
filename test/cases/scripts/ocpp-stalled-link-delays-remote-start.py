"""A link stalls as a remote start is sent, and delivers it after a change of vehicles."""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until


class DelayedStation(Station):
    """Ends its transaction at 0 A. Its vehicle is replaced while the first remote start is in transit."""

    has_stalled = False

    def report_state(self):
        if not self.get_offered_amps(self.connectors[1]):
            self.stop_transaction(self.connectors[1], "Other")
        super().report_state()

    def handle_call(self, action, payload):
        if action == "RemoteStartTransaction" and not self.has_stalled:
            time.sleep(2)
            if not IS_CONTROL:
                self.unplug_vehicle()
            time.sleep(10)
            if not IS_CONTROL:
                self.plug_vehicle(id_tag=None)
            self.has_stalled = True
        return super().handle_call(action, payload)


def check_driver():
    with start_cluster() as cluster:
        Csms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a")])
        station = DelayedStation(cluster, "a")
        connector = station.connectors[1]
        time.sleep(10)
        station.plug_vehicle(id_tag=None)
        wait_until(lambda: station.get_offered_amps(connector), 20, "the charger has current")
        station.plug_vehicle()
        time.sleep(10)
        cluster.put_cap("yard", 0)
        wait_until(lambda: not connector.transaction, 5, "the cap ends the transaction")
        time.sleep(5)
        cluster.put_cap("yard", 200)
        wait_until(lambda: station.has_stalled, 60, "the remote start arrives")
        start_wh = connector.energy_wh
        time.sleep(20)
        id_tag = (connector.transaction or {}).get("id_tag")
        return id_tag == ("DEPOT" if IS_CONTROL else None), f"the vehicle has had {connector.energy_wh - start_wh:.0f} Wh, and draws {station.get_amps()} A under the id tag {id_tag}"


run_check(check_driver)
