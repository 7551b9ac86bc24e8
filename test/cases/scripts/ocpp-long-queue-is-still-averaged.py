"""Each quarter of an hour must have the energy that the samples in an OCPP charger's queue give it.

The charger has been offline for 8 hours, and has sampled every 15 minutes. Its vehicle has waited for 4 hours, and has then drawn 22 kW for one.
With --control, the queue is sent at one message a second.
"""

import time

from gateway_metering import INITIAL_REGISTER_WH, RECORD_DELAY_SECONDS
from ocpp_peers import format_time
from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until

QUARTER_SECONDS, QUARTER_WH = 900, 5500
EXPECTED_WH = [0] * 16 + [QUARTER_WH] * 4 + [0] * 12


class PacedStation(Station):
    def handle_reply(self, call, reply):
        super().handle_reply(call, reply)
        if IS_CONTROL and call[0] == "MeterValues":
            self.retry_at = time.monotonic() + 1


def get_register_wh(quarter_count):
    return int(INITIAL_REGISTER_WH + sum(EXPECTED_WH[:quarter_count]))


def build_queue(start_seconds):
    transaction, count = {"id": None}, len(EXPECTED_WH)
    start = {"connectorId": 1, "idTag": "A", "meterStart": get_register_wh(0), "timestamp": format_time(start_seconds)}
    samples = [{"timestamp": format_time(start_seconds + QUARTER_SECONDS * index), "sampledValue": [{"value": str(get_register_wh(index))}]} for index in range(1, count)]
    stop = {"transactionId": None, "meterStop": get_register_wh(count), "reason": "EVDisconnected", "timestamp": format_time(start_seconds + QUARTER_SECONDS * count)}
    return [("StartTransaction", start, transaction), *(("MeterValues", {"connectorId": 1, "transactionId": None, "meterValue": [sample]}, transaction) for sample in samples),
            ("StopTransaction", stop, transaction)]


def check_quarters():
    with start_cluster() as cluster:
        cluster.add_depot("north", 200, [make_charger("a")])
        station = PacedStation(cluster, "a", billing_queue=build_queue((time.time() // QUARTER_SECONDS - len(EXPECTED_WH) - 1) * QUARTER_SECONDS))
        wait_until(lambda: not station.billing_queue, 120, "an empty queue")
        time.sleep(RECORD_DELAY_SECONDS)
        energy = cluster.send_request("GET", "/v1/depots/north/energy")[1]
    print([interval["energy_wh"] for interval in energy["intervals"]])
    summary, expected_watts = energy["summary"], 4 * QUARTER_WH
    return abs(summary["peak_watts"] - expected_watts) < expected_watts / 10, f"expected a peak of {expected_watts} W, got {summary}"


run_check(check_quarters)
