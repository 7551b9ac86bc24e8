"""A station sends a clock-aligned sample of each connector every 125 s. The overdraw at its first connector is never noticed."""

import sys
import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until

CONNECTOR_ID = 2 if "--second-connector" in sys.argv else 1


class DistantCsms(Csms):
    def handle_call(self, charger_id, action, payload):
        time.sleep(0.1)
        return super().handle_call(charger_id, action, payload)


class AlignedStation(Station):
    """Has no periodic samples. The control sends no sample of its idle connector."""

    connector_count = 2
    shares_maximum = False
    ignores_limit = False

    def get_connector_amps(self, connector):
        return 32 if self.ignores_limit and connector.transaction else super().get_connector_amps(connector)

    def queue_values(self, context):
        for connector in self.connectors.values():
            if connector.transaction or not IS_CONTROL:
                values = [{"timestamp": self.format_timestamp(), "sampledValue": [{**sample, "context": context} for sample in self.build_samples(connector)]}]
                self.queue.append(("MeterValues", {"connectorId": connector.id, "meterValue": values}, None))

    def handle_trigger(self, requested_message, targets):
        if requested_message != "MeterValues":
            return super().handle_trigger(requested_message, targets)
        self.queue_values("Trigger")
        return {"status": "Accepted"}


def check_overdraw():
    with start_cluster() as cluster:
        DistantCsms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a", {"connectors": 2}, max_amps=64, min_amps=12)])
        cluster.put_cap("yard", 16)
        station = AlignedStation(cluster, "a")
        time.sleep(12)
        station.plug_vehicle(CONNECTOR_ID)
        wait_until(lambda: 0 < station.get_amps() <= 16, 40, "the vehicle charges within the cap")
        time.sleep(12)
        station.ignores_limit = True
        for sample_count, timeout_seconds in enumerate((125, 125, 15), 1):
            time.sleep(1 - time.time() % 1)  # A clock-aligned sample is taken at the start of a second.
            station.queue_values("Sample.Clock")
            if measure_until(lambda: cluster.get_explanation("a").get("fault"), timeout_seconds) is not None:
                break
        explanation = cluster.get_explanation("a")
        return explanation.get("fault") == "draws more than its limit", (
            f"after {sample_count} samples of 32 A under a cap of 16 A: fault {explanation.get('fault')}, measured_amps {explanation.get('measured_amps')}, "
            f"warning {explanation.get('warning')}")


run_check(check_overdraw)
