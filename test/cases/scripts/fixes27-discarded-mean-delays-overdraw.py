"""A station gives its whole limit to each connector, and its clock-aligned means show that. The overdraw is missed for an interval (B19).

It answers a TriggerMessage without connectorId only for connector 1. With --control, it answers for both.
"""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until


class DistantCsms(Csms):
    def handle_call(self, charger_id, action, payload):
        time.sleep(0.1)
        return super().handle_call(charger_id, action, payload)


class AlignedStation(Station):
    connector_count = 2
    shares_maximum = False

    def queue_values(self, connector, context, amps):
        samples = [{"measurand": "Current.Import", "context": context, "phase": phase, "value": str(amps)} for phase in ("L1", "L2", "L3")]
        self.queue.append(("MeterValues", {"connectorId": connector.id, "meterValue": [{"timestamp": self.format_timestamp(), "sampledValue": samples}]}, None))

    def start_interval(self):
        self.interval_start, self.start_wh = time.monotonic(), {connector.id: connector.energy_wh for connector in self.connectors.values()}

    def queue_means(self):
        time.sleep(1 - time.time() % 1)  # A clock-aligned sample is taken at the start of a second.
        with self.lock:
            hours = (time.monotonic() - self.interval_start) / 3600
            means = [round((connector.energy_wh - self.start_wh[connector.id]) / hours / 690, 1) for connector in self.connectors.values()]
            for connector, amps in zip(self.connectors.values(), means):
                self.queue_values(connector, "Sample.Clock", amps)
            self.start_interval()
        return means

    def handle_trigger(self, requested_message, targets):
        if requested_message != "MeterValues":
            return super().handle_trigger(requested_message, targets)
        for connector in targets if IS_CONTROL else targets[:1]:
            self.queue_values(connector, "Trigger", self.get_connector_amps(connector))
        return {"status": "Accepted"}


def check_overdraw():
    with start_cluster() as cluster:
        DistantCsms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased", "connectors": 2, "limit_mode": "station"}, max_amps=64)])
        cluster.put_cap("yard", 32)
        station = AlignedStation(cluster, "a")
        time.sleep(12)
        station.plug_vehicle(2, "DRIVER-2")
        wait_until(lambda: station.get_amps() == 32, 40, "the vehicle at connector 2 draws 32 A")
        station.start_interval()
        time.sleep(10)
        station.queue_means()
        station.plug_vehicle(1, "DRIVER-1")
        time.sleep(15)
        means, amps = station.queue_means(), station.get_amps()
        measure_until(lambda: cluster.get_explanation("a").get("fault"), 15)
        explanation = cluster.get_explanation("a")
        return bool(explanation.get("fault")), (f"means {means} A and a draw of {amps} A under a cap of 32 A: fault {explanation.get('fault')}, "
                                                f"measured_amps {explanation.get('measured_amps')}, enforced {cluster.is_cap_enforced('yard')}")


run_check(check_overdraw)
