#!/usr/bin/env python3
"""A limited token's audit export has the entries of its own depots, and only those.

Two chargers of depot north each had a safety rule, which was deleted again. One charger is then removed,
and the other is moved to depot south. With --control the topology stays as it is.
"""

import clients_support as support
import harness


def count_entries(cluster: harness.Cluster, token: str) -> int:
    return len(support.parse_json_lines(support.require_success(support.run_cli(cluster, "rule", "audit", "--export", token=token))))


def check_audit() -> tuple[bool, str]:
    north = harness.make_two_van_depot()
    south = {**north, "id": "south", "chargers": []}
    with support.start_cluster([north, south]) as cluster:
        tokens = [cluster.send_request("POST", "/v1/tokens", {"id": depot_id, "role": "viewer", "depots": [depot_id]})[1]["token"]
                  for depot_id in ("north", "south")]
        for charger_id in "ab":
            cluster.put_rule("lockout", {"tier": "safety", "scope": {"charger": charger_id}, "max_amps": 0, "reason": "damaged cable"})
            assert cluster.send_request("DELETE", "/v1/rules/lockout")[0] == 200
        assert [count_entries(cluster, token) for token in tokens] == [4, 0]
        if not support.IS_CONTROL:
            status, body = cluster.send_request("PATCH", "/v1/topology?confirm_rewired=b", {"depots": [{**north, "chargers": []}, {**south, "chargers": north["chargers"][1:]}]})
            assert status == 200, body
            harness.wait_until(lambda: [(device["charger"], device["depot"]) for device in cluster.send_request("GET", "/v1/devices")[1]["devices"]]
                               == [("b", "south")], 30, "the end of both drains")
        entry_counts = [count_entries(cluster, token) for token in tokens]
    return entry_counts == [4, 0], f"expected 4 entries for north's token and 0 for south's, got {entry_counts[0]} and {entry_counts[1]}"


support.run_test(check_audit)
