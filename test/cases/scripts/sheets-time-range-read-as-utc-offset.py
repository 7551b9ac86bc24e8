"""A date with a range of times, such as 2027-03-01 06:00-07:00, must be read as that range or be refused. Its end is no UTC offset.

With --control, the price sheet has spaces around the dash, and the roster has only the first time.
"""

import json
from datetime import date, timedelta

import clients_connectors as connectors
import clients_support

DAY = date.today() + timedelta(days=2)
DASH = " - " if clients_support.IS_CONTROL else "-"
REFUSED_EXIT_CODE = 3


def check() -> tuple[bool, str]:
    prices = "period,price (EUR/MWh)\n" + "".join(f"{DAY} {hour:02}:00{DASH}{hour + 1:02}:00,{50 + hour}\n" for hour in range(6))
    roster = f"charger,departure,energy_kwh\nnorth-1,{DAY} 06:00{'' if clients_support.IS_CONTROL else '-07:00'},60\n"
    problems = []
    with clients_support.start_cluster([connectors.build_depot("north", time_zone="UTC")], "--stores", "1") as cluster:
        result = clients_support.run_cli(cluster, "tariff", "apply", "north", "-f", "-", input_text=prices)
        if result.returncode != REFUSED_EXIT_CODE:
            clients_support.require_success(result)
            starts = [price["start_time"][11:16] for price in cluster.send_request("GET", "/v1/depots/north/tariff")[1]["prices"]]
            problems += [f"prices from {starts}"] * (starts != [f"{hour:02}:00" for hour in range(6)])
        result = clients_support.run_cli(cluster, "departure", "apply", "-f", "-", "--json", input_text=roster)
        if result.returncode != REFUSED_EXIT_CODE:
            departure_time = json.loads(clients_support.require_success(result))["changes"][0]["new"]["departure_time"][11:16]
            problems += [f"a departure at {departure_time} without a note"] * (departure_time != "06:00" and not result.stderr)
    return not problems, f"expected hourly prices from 00:00 and a departure at 06:00, or refusals; got {' and '.join(problems) or 'those'}"


clients_support.run_test(check)
