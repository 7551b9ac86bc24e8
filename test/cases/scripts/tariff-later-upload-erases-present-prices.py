"""An upload of later prices must keep the stored prices of tonight, and the tariff's GET body must be accepted by PUT.

A month of quarter-hourly prices exceeds the limit of one upload, so it is applied as two sheets of 15 days. With --control, each has 5 days.
"""

import time

import clients_connectors as connectors
import clients_support

QUARTER_SECONDS = connectors.QUARTER_SECONDS
PRICE_COUNT = 96 * (5 if clients_support.IS_CONTROL else 15)


def check() -> tuple[bool, str]:
    start_seconds = time.time() // QUARTER_SECONDS * QUARTER_SECONDS
    with clients_support.start_cluster([connectors.build_depot("north")], "--stores", "1") as cluster:
        for first_index in (0, PRICE_COUNT):
            rows = [f"{connectors.format_time(start_seconds + index * QUARTER_SECONDS)},{50 + index % 96}\n" for index in range(first_index, first_index + PRICE_COUNT)]
            result = clients_support.run_cli(cluster, "tariff", "apply", "north", "-f", "-", input_text="start,price (EUR/MWh)\n" + "".join(rows))
            print(clients_support.require_success(result))
        tariff = cluster.send_request("GET", "/v1/depots/north/tariff")[1]
        put_status, put_body = cluster.send_request("PUT", "/v1/depots/north/tariff", tariff)
    print(put_body)
    missing_hours = (connectors.parse_time(tariff["prices"][0]["start_time"]) - start_seconds) / 3600
    return missing_hours == 0 and put_status == 200, (f"expected {2 * PRICE_COUNT} prices from now on, and 200 for a PUT of the GET body; got {len(tariff['prices'])} prices, "
                                                      f"none for the next {missing_hours:.0f} h, and status {put_status}")


clients_support.run_test(check)
