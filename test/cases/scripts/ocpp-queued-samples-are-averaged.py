"""The quarters of an hour must follow the samples in an OCPP charger's queue, which are a minute apart.

A vehicle draws 22 kW for the first of 8 hours, and then stays plugged in. With --control, it draws the same energy evenly.
"""

import time

from gateway_metering import INITIAL_REGISTER_WH, RECORD_DELAY_SECONDS
from ocpp_peers import format_time
from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until

WATTS, CHARGING_MINUTES, STAY_MINUTES = 22_000, 60, 8 * 60


def get_register_wh(minute):
    return int(INITIAL_REGISTER_WH + WATTS * (min(minute, CHARGING_MINUTES) if not IS_CONTROL else minute * CHARGING_MINUTES / STAY_MINUTES) / 60)


def build_queue(start_seconds):
    transaction = {"id": None}
    start = {"connectorId": 1, "idTag": "A", "meterStart": get_register_wh(0), "timestamp": format_time(start_seconds)}
    samples = [{"timestamp": format_time(start_seconds + 60 * minute), "sampledValue": [{"value": str(get_register_wh(minute))}]} for minute in range(1, STAY_MINUTES)]
    stop = {"transactionId": None, "meterStop": get_register_wh(STAY_MINUTES), "reason": "EVDisconnected", "timestamp": format_time(start_seconds + 60 * STAY_MINUTES)}
    return [("StartTransaction", start, transaction), *(("MeterValues", {"connectorId": 1, "transactionId": None, "meterValue": [sample]}, transaction) for sample in samples),
            ("StopTransaction", stop, transaction)]


def check():
    with start_cluster() as cluster:
        cluster.add_depot("north", 200, [make_charger("a")])
        station = Station(cluster, "a", billing_queue=build_queue(time.time() // 900 * 900 - 60 * STAY_MINUTES - 900))
        wait_until(lambda: not station.billing_queue, 120, "an empty queue")
        time.sleep(RECORD_DELAY_SECONDS)
        energy = cluster.send_request("GET", "/v1/depots/north/energy")[1]
    print([interval["energy_wh"] for interval in energy["intervals"]])
    summary, expected_watts = energy["summary"], 4 * (get_register_wh(15) - get_register_wh(0))
    return abs(summary["peak_watts"] - expected_watts) < expected_watts / 10, f"expected a peak of {expected_watts} W, got {summary}"


run_check(check)
