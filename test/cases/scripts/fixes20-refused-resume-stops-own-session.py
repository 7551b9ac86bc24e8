"""A charger answers the remote start with NotSupported. Its driver plugs in again and presents the id tag, and the gateway stops that session."""

import time

from ocpp_support import IS_CONTROL, CallError, Csms, Station, make_charger, run_check, start_cluster, wait_until


class RefusingStation(Station):
    """Ends its transaction at 0 A. The control refuses the remote start with Rejected."""

    refusal_count = 0

    def report_state(self):
        if not self.get_offered_amps(self.connectors[1]):
            self.stop_transaction(self.connectors[1], "Other")
        super().report_state()

    def handle_call(self, action, payload):
        if action != "RemoteStartTransaction":
            return super().handle_call(action, payload)
        self.refusal_count += 1
        if IS_CONTROL:
            return {"status": "Rejected"}
        raise CallError("NotSupported")

    def start_session(self):
        self.plug_vehicle(id_tag=None)
        wait_until(lambda: self.get_offered_amps(self.connectors[1]), 20, "the charger has current")
        self.plug_vehicle()


def check_session():
    with start_cluster() as cluster:
        Csms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a")])
        station = RefusingStation(cluster, "a")
        time.sleep(10)
        station.start_session()
        time.sleep(10)
        cluster.put_cap("yard", 0)
        wait_until(lambda: not station.connectors[1].transaction, 5, "the cap ends the transaction")
        time.sleep(5)
        cluster.put_cap("yard", 200)
        wait_until(lambda: station.refusal_count == 2, 60, "the charger refuses two remote starts")
        time.sleep(3)
        station.unplug_vehicle()
        time.sleep(10)
        station.start_session()
        time.sleep(30)
        return station.get_amps() == 32, f"the driver's own session draws {station.get_amps()} A; warning: {cluster.get_explanation('a').get('warning')}"


run_check(check_session)
