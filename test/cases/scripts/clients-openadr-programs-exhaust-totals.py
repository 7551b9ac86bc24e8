"""Three programs with --labels cover one depot, and each has 8 hourly limits from tomorrow on. A limit of the third that starts now must be saved.

In the control, there are two programs.
"""

import time
from contextlib import ExitStack

import clients_connectors as connectors
import clients_support

LIMIT_KW, POLL_COUNT = 10, 20


def check() -> tuple[bool, str]:
    with clients_support.start_cluster([connectors.build_depot("north", labels={"region": "north"})]) as cluster, ExitStack() as commands:
        for number in (1, 2):
            cluster.patch_charger(f"north-{number}", demand_max_amps=32)
        for number in range(2 if clients_support.IS_CONTROL else 3):
            server = connectors.MockServer()
            server.events = [connectors.build_event("envelope", time.time() + (number + 1) * 86400, "PT1H", [100 + hour for hour in range(8)])]
            command = commands.enter_context(connectors.run_openadr(cluster, server, "--labels", "region=north", name=f"grid-{number}"))
            server.wait_for_polls(4)
        server.events.append(connectors.build_event("emergency", time.time(), "PT1H", [LIMIT_KW]))
        server.wait_for_polls(POLL_COUNT)
        print(*command.lines[-2:], sep="\n")
        is_saved = any(rule.get("total_max_watts") == LIMIT_KW * 1000 for rule in connectors.list_openadr_rules(cluster))
        watts = sum(cluster.get_active_amps().values()) * 690
    return is_saved, f"expected a total of {LIMIT_KW} kW after {POLL_COUNT} polls; it is {'saved' if is_saved else 'not saved'}, and the chargers have {watts} W"


clients_support.run_test(check)
