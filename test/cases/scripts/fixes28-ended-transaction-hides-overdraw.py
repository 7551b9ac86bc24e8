"""A station's transaction ends, but it goes on drawing 32 A under a cap of 10 A. Each clock-aligned sample shows that, and none counts (B19).

It has no periodic samples, and triggers no sample without a transaction. On OCPP 1.6, its status stays Charging.
With --ocpp201, the transaction ends with StoppedByEV. With --control, the transaction does not end.
"""

import sys
import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until

SUBPROTOCOL = "ocpp2.0.1" if "--ocpp201" in sys.argv else "ocpp1.6"
MAX_SAMPLE_COUNT = 4  # The control needs 2, and the end of a transaction may cost 2 more.


class OverdrawingStation(Station):
    subprotocol = SUBPROTOCOL
    is_overdrawing = False

    def get_connector_amps(self, connector):
        return 32 if self.is_overdrawing else super().get_connector_amps(connector)

    def get_status(self, connector):
        return "Charging" if self.is_overdrawing and self.is_version_16 else super().get_status(connector)

    def queue_aligned_sample(self):
        with self.lock:
            samples = [{**sample, "context": "Sample.Clock"} for sample in self.build_samples(self.connectors[1])]
            self.queue.append(("MeterValues", {"connectorId" if self.is_version_16 else "evseId": 1,
                                               "meterValue": [{"timestamp": self.format_timestamp(), "sampledValue": samples}]}, None))


def check_overdraw():
    with start_cluster() as cluster:
        Csms(cluster, SUBPROTOCOL)
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased"})])
        cluster.put_cap("yard", 32)
        station = OverdrawingStation(cluster, "a")
        time.sleep(12)
        station.plug_vehicle()
        wait_until(lambda: station.get_amps() == 32, 40, "the vehicle draws 32 A")
        time.sleep(3)
        with station.lock:
            station.is_overdrawing = True
            if not IS_CONTROL:
                station.stop_transaction(station.connectors[1], "Local" if station.is_version_16 else "StoppedByEV", "ChargingStateChanged")
        cluster.put_cap("yard", 10)
        time.sleep(20)
        for sample_count in range(1, MAX_SAMPLE_COUNT + 1):
            station.queue_aligned_sample()
            if measure_until(lambda: cluster.get_explanation("a").get("fault"), 10) is not None:
                break
        fault = cluster.get_explanation("a").get("fault")
        return bool(fault), (f"{station.get_amps()} A under a cap of 10 A, after {sample_count} clock-aligned samples: "
                             f"fault {fault}, enforced {cluster.is_cap_enforced('yard')}")


run_check(check_overdraw)
