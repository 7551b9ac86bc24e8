"""After a reconnect, a clock-aligned mean passes for an overdraw although the charger sends periodic samples."""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until


def check_draw():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 200, [make_charger("a", {"trust": "leased"}, settle_seconds=15)])
        station = Station(cluster, "a", meter_interval_seconds=30)
        connector = station.connectors[1]
        time.sleep(20)
        station.plug_vehicle()
        wait_until(lambda: station.get_amps() == 32, 20, "the vehicle charges")
        start_time, start_wh = time.monotonic(), connector.energy_wh
        time.sleep(35)
        cluster.put_cap("yard", 10)
        time.sleep(30)
        station.needs_reconnect = not IS_CONTROL
        time.sleep(15)
        mean_amps = round((connector.energy_wh - start_wh) * 3600 / (time.monotonic() - start_time) / 690, 1)
        samples = [{"measurand": "Current.Import", "context": "Sample.Clock", "phase": phase, "value": str(mean_amps)} for phase in ("L1", "L2", "L3")]
        station.queue.append(("MeterValues", {"connectorId": 1, "meterValue": [{"timestamp": station.format_timestamp(), "sampledValue": samples}]}, None))
        time.sleep(25)
        return station.get_amps() == 10, f"the vehicle draws {station.get_amps()} A under a cap of 10 A after a mean of {mean_amps} A; fault: {cluster.get_explanation('a').get('fault')}"


run_check(check_draw)
