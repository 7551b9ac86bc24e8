"""A station reports SuspendedEVSE at a limit of 0 A, but each clock-aligned sample of its second connector shows 32 A. That is never noticed.

With --control, the station sends no sample of its idle first connector.
"""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until


class DistantCsms(Csms):
    def handle_call(self, charger_id, action, payload):
        time.sleep(0.1)
        return super().handle_call(charger_id, action, payload)


class WeldedStation(Station):
    """Its contactor stays closed. It has no periodic samples."""

    connector_count = 2

    def get_connector_amps(self, connector):
        return 32 if connector.is_plugged else 0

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
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased", "connectors": 2, "limit_mode": "station"}, max_amps=64)])
        station = WeldedStation(cluster, "a")
        time.sleep(12)
        station.plug_vehicle(2)
        time.sleep(5)
        cluster.put_cap("yard", 0)
        wait_until(lambda: cluster.is_cap_enforced("yard"), 20, "the cap reads enforced")
        time.sleep(14)
        for sample_count, timeout_seconds in enumerate((125, 125, 12), 1):
            time.sleep(1 - time.time() % 1)  # A clock-aligned sample is taken at the start of a second.
            station.queue_values("Sample.Clock")
            if measure_until(lambda: cluster.get_explanation("a").get("fault"), timeout_seconds) is not None:
                break
        explanation = cluster.get_explanation("a")
        return explanation.get("fault") == "draws more than its limit", (
            f"after {sample_count} samples of 32 A under a cap of 0 A: fault {explanation.get('fault')}, measured_amps {explanation.get('measured_amps')}, "
            f"enforced {cluster.is_cap_enforced('yard')}")


run_check(check_overdraw)
