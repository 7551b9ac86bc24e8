"""The events of one rule keep their order in a resumed stream. In the control, the reader stays connected."""

import time

import clients_connectors as connectors
import clients_support


def check() -> tuple[bool, str]:
    with clients_support.start_cluster([connectors.build_depot("north")]) as cluster:
        def list_types(command: connectors.Command) -> list[str]:
            return [event["type"] for event in command.list_events() if event.get("rule") == "cap"]

        with connectors.run_command(cluster, "events", "--json", "--type", "rule", "--depot", "north") as live:
            time.sleep(2)
            cluster.put_rule("marker", {"tier": "operator", "scope": {"depot": "north"}, "max_amps": 190})
            cluster.put_rule("cap", {"tier": "safety", "scope": {"depot": "north"}, "max_amps": 100})
            time.sleep(8)
            cluster.send_request("DELETE", "/v1/rules/cap")
            time.sleep(3)
        expected = ["rule.saved", "rule.enforced", "rule.deleted"]
        if (actual := list_types(live)) != expected:
            raise RuntimeError(f"the live stream has {actual}, expected {expected}")
        if not clients_support.IS_CONTROL:
            with connectors.run_command(cluster, "events", "--json", "--type", "rule", "--depot", "north", "--after", live.list_events()[0]["cursor"]) as resumed:
                time.sleep(3)
            actual = list_types(resumed)
    return actual == expected, f"expected the events {expected}, got {actual}"


clients_support.run_test(check)
