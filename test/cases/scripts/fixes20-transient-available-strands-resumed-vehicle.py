"""A model passes from Finishing through Available to Preparing when it executes a remote start. Its paused vehicle is no longer resumed."""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until


class TransientStation(Station):
    """Ends its transaction at 0 A. Its vehicle never leaves."""

    def report_state(self):
        if not self.get_offered_amps(self.connectors[1]):
            self.stop_transaction(self.connectors[1], "Other")
        super().report_state()

    def handle_call(self, action, payload):
        if action == "RemoteStartTransaction" and not self.list_calls(action)[1:] and not IS_CONTROL:
            self.unplug_vehicle()
            self.plug_vehicle(id_tag=None)
        return super().handle_call(action, payload)


def check_resume():
    with start_cluster() as cluster:
        Csms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a")])
        station = TransientStation(cluster, "a")
        time.sleep(10)
        station.plug_vehicle(id_tag=None)
        wait_until(lambda: station.get_offered_amps(station.connectors[1]), 20, "the charger has current")
        station.plug_vehicle()
        time.sleep(10)
        cluster.put_cap("yard", 0)
        wait_until(lambda: not station.connectors[1].transaction, 5, "the cap ends the transaction")
        time.sleep(5)
        cluster.put_cap("yard", 200)
        time.sleep(45)
        explanation = cluster.get_explanation("a")
        return station.get_amps() == 32, f"the vehicle draws {station.get_amps()} A; fault: {explanation.get('fault')}; warning: {explanation.get('warning')}"


run_check(check_resume)
