"""A limit ends while the first poll waits for a slow server. That poll must still save the next limit.

Each answer of the server takes 3 s, and the first interval ends 8 s after the poll's start. In the control, it ends after 40 s.
"""

import time

import clients_connectors as connectors
import clients_support
import harness


class SlowList(list):
    """Delays each of the four pages of programs and events in a poll."""

    def __add__(self, other: list) -> list:
        time.sleep(3)
        return [*self, *other]


def check() -> tuple[bool, str]:
    with clients_support.start_cluster([connectors.build_depot("north")]) as cluster:
        server = connectors.MockServer()
        server.events = SlowList([connectors.build_event("peak", time.time() - 3600 + (40 if clients_support.IS_CONTROL else 8), "PT1H", [100, 10])])
        with connectors.run_openadr(cluster, server, "--depot", "north", poll_interval="30s") as command:
            harness.wait_until(lambda: command.lines, 40, "the end of the first poll")
            time.sleep(2)
            print(*command.lines, sep="\n")
            limits = [rule["max_watts"] for rule in connectors.list_openadr_rules(cluster)]
    return 10_000 in limits, f"expected the cap of 10000 W after the first poll, got {limits} W"


clients_support.run_test(check)
