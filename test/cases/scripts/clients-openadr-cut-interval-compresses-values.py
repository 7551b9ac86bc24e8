"""An event's duration cuts its interval short. The interval's values must keep their times.

One interval of 4 hours has the values 20, 20, 100 and 100 kW, and the event lasts 2 hours. The control has four intervals of one hour.
"""

import time

import clients_connectors as connectors
import clients_support

VALUES_KW = [20, 20, 100, 100]


def check() -> tuple[bool, str]:
    start_seconds = int(time.time()) - 4000
    event = connectors.build_event("peak", start_seconds, "PT1H", VALUES_KW, duration="PT2H")
    if not clients_support.IS_CONTROL:
        event["intervalPeriod"]["duration"] = "PT4H"
        event["intervals"] = [{"id": 0, "payloads": [{"type": "IMPORT_CAPACITY_LIMIT", "values": VALUES_KW}]}]
    server = connectors.MockServer()
    server.events = [event]
    with clients_support.start_cluster([connectors.build_depot("north")]) as cluster, connectors.run_openadr(cluster, server, "--depot", "north"):
        for number in (1, 2):
            cluster.patch_charger(f"north-{number}", demand_max_amps=32)
        server.wait_for_polls(6)
        limits = [rule["max_watts"] for rule in connectors.list_openadr_rules(cluster)]
        watts = sum(cluster.get_active_amps().values()) * 690
    return limits == [20_000], f"expected a cap of [20000] W in the event's second hour, got {limits} W, and the chargers have {watts} W"


clients_support.run_test(check)
