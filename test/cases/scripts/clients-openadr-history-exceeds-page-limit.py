"""The events and reports that a utility's server has kept from the past must not stop the client from saving caps and sending reports."""

import time

import clients_connectors as connectors
import clients_support

# That is 35 days of an envelope every 5 minutes, or 105 days of a report for each quarter of an hour.
PAST_COUNT = 9_000 if clients_support.IS_CONTROL else 10_050


def check_cap(cluster) -> bool:
    server, now = connectors.MockServer(), time.time()
    server.past_events = [connectors.build_event(f"past-{number}", now - 600 - 300 * number, "PT5M", [400]) for number in range(PAST_COUNT)]
    server.events = [connectors.build_event("curtailment", now - 60, "PT1H", [20])]
    with connectors.run_openadr(cluster, server, "--depot", "north") as command:
        server.wait_for_polls(2)
        print("\n".join(command.lines))
    return [rule["max_watts"] for rule in connectors.list_openadr_rules(cluster)] == [20_000]


def check_report(cluster) -> bool:
    server = connectors.MockServer()
    latest_end = (time.time() - 120) // connectors.QUARTER_SECONDS * connectors.QUARTER_SECONDS
    ends = [latest_end - connectors.QUARTER_SECONDS * number for number in range(PAST_COUNT, 0, -1)]
    server.events = [connectors.build_event("telemetry", ends[0] - connectors.QUARTER_SECONDS, "PT15M", [], reportDescriptors=[{"payloadType": "USAGE", "repeat": -1}])]
    server.reports = [{"id": f"past-{end}", "eventID": "telemetry", "clientName": "reporter", "resources": [],
                       "reportName": "USAGE-0-" + time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(end))} for end in ends]
    with connectors.run_openadr(cluster, server, "--depot", "north", name="reporter") as command:
        connectors.poll_until(lambda: len(server.reports) > PAST_COUNT, 20)
        print("\n".join(command.lines))
    return len(server.reports) > PAST_COUNT


def check() -> tuple[bool, str]:
    with clients_support.start_cluster([connectors.build_depot("north")]) as cluster:
        is_cap_saved, is_report_sent = check_cap(cluster), check_report(cluster)
    return is_cap_saved and is_report_sent, f"expected a saved cap and a sent report beside {PAST_COUNT} past objects, got {is_cap_saved=} and {is_report_sent=}"


clients_support.run_test(check)
