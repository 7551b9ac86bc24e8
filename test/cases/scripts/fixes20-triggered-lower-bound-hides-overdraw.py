"""A charger's clock-aligned samples have its phase currents, and its triggered ones only its power. Its overdraw on one phase is never noticed."""

import sys
import time

from ocpp_support import IS_CONTROL, Station, make_charger, measure_until, run_check, start_cluster, wait_until

ALIGNED_CONNECTOR_ID = 0 if "--station-meter" in sys.argv else 1
TRIGGER_DELAY_SECONDS = 1.5 if "--delayed" in sys.argv else 0


class AlignedStation(Station):
    """Has no periodic samples, and a single-phase vehicle. The control rejects the trigger."""

    ignores_limit = False

    def get_connector_amps(self, connector):
        return 32 if self.ignores_limit else super().get_connector_amps(connector)

    def queue_values(self, connector_id, samples):
        self.queue.append(("MeterValues", {"connectorId": connector_id, "meterValue": [{"timestamp": self.format_timestamp(), "sampledValue": samples}]}, None))

    def queue_aligned_sample(self):
        self.queue_values(ALIGNED_CONNECTOR_ID, [{"measurand": "Current.Import", "context": "Sample.Clock", "phase": phase, "value": str(amps)}
                                                 for phase, amps in (("L1", self.get_amps()), ("L2", 0), ("L3", 0))])

    def handle_trigger(self, requested_message, targets):
        if requested_message != "MeterValues":
            return super().handle_trigger(requested_message, targets)
        if IS_CONTROL:
            return {"status": "Rejected"}
        time.sleep(TRIGGER_DELAY_SECONDS)
        for connector_id in (0, 1):
            self.queue_values(connector_id, [{"measurand": "Power.Active.Import", "context": "Trigger", "value": str(self.get_amps() * 230)}])
        return {"status": "Accepted"}


def check_overdraw():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 200, [make_charger("a")])
        cluster.put_cap("yard", 16)
        station = AlignedStation(cluster, "a")
        time.sleep(12)
        station.plug_vehicle()
        wait_until(lambda: station.get_amps() == 16, 40, "the vehicle draws 16 A")
        time.sleep(12)
        station.ignores_limit = True
        for sample_count in range(1, 7):
            station.queue_aligned_sample()
            if measure_until(lambda: cluster.get_explanation("a").get("fault"), 12) is not None:
                break
        explanation = cluster.get_explanation("a")
        return explanation.get("fault") == "draws more than its limit", (
            f"after {sample_count} samples of 32 A under a cap of 16 A: fault {explanation.get('fault')}, measured_amps {explanation.get('measured_amps')}, "
            f"warning {explanation.get('warning')}")


run_check(check_overdraw)
