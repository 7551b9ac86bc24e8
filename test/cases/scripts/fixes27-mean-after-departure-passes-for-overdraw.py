"""A conforming station is declared overdrawing by the clock-aligned mean of an interval in which its vehicle left connector 2 (B19, P8).

It has no periodic samples, and triggers samples only of connectors with a transaction. With --control, it also triggers those of
idle connectors. With --first-connector, the vehicle uses connector 1. With --periodic, it has a periodic sample every 20 s,
but the vehicle leaves before the first one of that interval.
"""

import sys
import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until

CONNECTOR_ID = 1 if "--first-connector" in sys.argv else 2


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
        sampled = [connector for connector in targets if connector.transaction or IS_CONTROL]
        for connector in sampled:
            self.queue_values(connector, "Trigger", self.get_connector_amps(connector))
        return {"status": "Accepted" if sampled else "Rejected"}


def check_trust():
    with start_cluster() as cluster:
        DistantCsms(cluster)
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased", "connectors": 2, "limit_mode": "station"}, max_amps=64)])
        cluster.put_cap("yard", 32)
        station = AlignedStation(cluster, "a")
        time.sleep(12)
        station.plug_vehicle(CONNECTOR_ID)
        wait_until(lambda: station.get_amps() == 32, 40, "the vehicle draws 32 A")
        station.start_interval()
        time.sleep(10)
        if "--periodic" in sys.argv:
            station.meter_interval_seconds, station.connectors[CONNECTOR_ID].sampled_at = 20, 0
            time.sleep(1)
        station.queue_means()
        time.sleep(15)
        station.unplug_vehicle(CONNECTOR_ID)
        time.sleep(15)
        means = station.queue_means()
        measure_until(lambda: cluster.get_explanation("a").get("fault"), 10)
        explanation = cluster.get_explanation("a")
        station.plug_vehicle(CONNECTOR_ID)
        time.sleep(8)
        return not explanation.get("fault"), (f"means {means} A after the departure: fault {explanation.get('fault')}, "
                                              f"measured_amps {explanation.get('measured_amps')}; the next vehicle draws {station.get_amps()} A")


run_check(check_trust)
