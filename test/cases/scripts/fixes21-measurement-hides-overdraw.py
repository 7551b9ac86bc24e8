"""An OCPP charger reports SuspendedEVSE at a limit of 0 A, but its samples show 32 A every 120 s. measured_amps must keep the latest one.

With --control, it samples every 30 s.
"""

import itertools
import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until


class WeldedStation(Station):
    """Its contactor stays closed."""

    def get_connector_amps(self, connector):
        return 32 if connector.is_plugged else 0


def check_measurement():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased"})])
        station = WeldedStation(cluster, "a", meter_interval_seconds=30 if IS_CONTROL else 120)
        time.sleep(10)
        station.plug_vehicle()
        time.sleep(5)
        cluster.put_cap("yard", 0)
        wait_until(lambda: cluster.get_explanation("a").get("measured_amps") == 32, 150, "the first sample")
        samples = []
        while station.connectors[1].transaction and len(samples) < 100:
            samples.append(cluster.get_explanation("a").get("measured_amps"))
            time.sleep(1)
        print([(amps, len(list(group))) for amps, group in itertools.groupby(samples)])
        return samples.count(None) < 5, f"measured_amps was absent for {samples.count(None)} of {len(samples)} s of a transaction whose latest sample shows 32 A"


run_check(check_measurement)
