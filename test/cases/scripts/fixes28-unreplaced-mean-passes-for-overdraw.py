"""A station that obeys its limit is declared overdrawing by a clock-aligned mean that no triggered sample replaces (B19, P8).

It has no periodic samples, and triggers samples only of connectors with a transaction. The vehicle at connector 2 leaves, and the station reconnects.
With --swap, a vehicle arrives at connector 2, that at connector 1 leaves, and the cap falls. With --arrival, one arrives at connector 1
and the cap falls, and the station triggers samples only of connector 1. With --control, it triggers those of all connectors.
"""

import sys
import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until

IS_SWAP = "--swap" in sys.argv
IS_ARRIVAL = "--arrival" in sys.argv


class DistantCsms(Csms):
    def handle_call(self, charger_id, action, payload):
        time.sleep(0.1)
        return super().handle_call(charger_id, action, payload)


class AlignedStation(Station):
    connector_count = 2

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
        sampled = [connector for connector in targets if IS_CONTROL or (connector.id == 1 if IS_ARRIVAL else connector.transaction)]
        for connector in sampled:
            self.queue_values(connector, "Trigger", self.get_connector_amps(connector))
        return {"status": "Accepted" if sampled else "Rejected"}


def check_trust():
    with start_cluster() as cluster:
        DistantCsms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased", "connectors": 2, "limit_mode": "station"}, max_amps=64)])
        cluster.put_cap("yard", 48)
        station, first_id = AlignedStation(cluster, "a"), 1 if IS_SWAP else 2
        time.sleep(12)
        station.plug_vehicle(first_id)
        wait_until(lambda: station.get_amps() == 32, 40, "the vehicle draws 32 A")
        station.start_interval()
        time.sleep(6)
        station.queue_means()
        time.sleep(1)
        if IS_SWAP or IS_ARRIVAL:
            station.plug_vehicle(3 - first_id, "DRIVER-B")
        time.sleep(25)
        if not IS_ARRIVAL:
            station.unplug_vehicle(first_id)
        if IS_SWAP or IS_ARRIVAL:
            cluster.put_cap("yard", 32)
        time.sleep(2)
        station.needs_reconnect = not (IS_SWAP or IS_ARRIVAL)
        time.sleep(16)
        means, amps = station.queue_means(), station.get_amps()
        measure_until(lambda: cluster.get_explanation("a").get("fault"), 11)
        explanation = cluster.get_explanation("a")
        return not explanation.get("fault"), (f"means {means} A and a draw of {amps} A: fault {explanation.get('fault')}, "
                                              f"measured_amps {explanation.get('measured_amps')}")


run_check(check_trust)
