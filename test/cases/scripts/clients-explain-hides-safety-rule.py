"""`explain` names the highest tier among equal caps.

A safety rule stops the depot, and an operator rule stops one charger or its panel.
With --control the operator rule has the safety rule's scope, and no charger is single-phase.
"""

import json
import time

import clients_support as support
import harness


def check_explanation() -> tuple[bool, str]:
    depot = {"id": "north", "circuits": [{"id": "main", "rating_amps": 100}, {"id": "panel", "parent": "main", "rating_amps": 63}],
             "chargers": [{"id": "a", "circuit": "panel", "max_amps": 32},
                          {"id": "b", "circuit": "panel", "max_amps": 32, "phases": [1, 2, 3] if support.IS_CONTROL else [2]}]}
    named_rules = []
    with support.start_cluster([depot]) as cluster:
        cluster.patch_charger("a", demand_max_amps=32)
        harness.wait_until(lambda: cluster.get_active_amps()["a"] == 32, 30, "a charging vehicle")
        cluster.put_rule("lockout", {"tier": "safety", "scope": {"depot": "north"}, "max_amps": 0})
        for scope in [{"charger": "a"}, {"depot": "north", "circuit": "panel"}]:
            cluster.put_rule("hold", {"tier": "operator", "scope": {"depot": "north"} if support.IS_CONTROL else scope, "max_amps": 0})
            time.sleep(1)
            constraint = json.loads(support.require_success(support.run_cli(cluster, "explain", "a", "--json")))["constraint"]
            named_rules.append([constraint["rule"], *constraint.get("equal_rules", [])])
    return all(rules == ["lockout", "hold"] for rules in named_rules), f"expected ['lockout', 'hold'] twice, got {named_rules}"


support.run_test(check_explanation)
