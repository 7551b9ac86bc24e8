"""No request of a lower tier or of another depot's token delays a safety cut.

An operator token of depot south saves a harmless rule under the id that depot north's safety automation uses.
Either that write must be refused, or the later safety cut must apply. With --control the operator uses another id.
"""

import time

import clients_support as support
import harness


def check_rule_id() -> tuple[bool, str]:
    south = {"id": "south", "circuits": [{"id": "main", "rating_amps": 32}]}
    with support.start_cluster([harness.make_two_van_depot(), south]) as cluster:
        tokens = {role: cluster.send_request("POST", "/v1/tokens", {"id": f"{depot_id}-{role}", "role": role, "depots": [depot_id]})[1]["token"]
                  for role, depot_id in [("safety", "north"), ("operator", "south")]}
        cluster.patch_charger("a", demand_max_amps=32)
        safety_cut = ["rule", "set", "emergency-stop", "--tier", "safety", "--depot", "north", "--max-amps", "0", "--wait"]
        support.require_success(support.run_cli(cluster, *safety_cut, token=tokens["safety"]))
        support.require_success(support.run_cli(cluster, "rule", "delete", "emergency-stop", "--loosen-safety", token=tokens["safety"]))
        harness.wait_until(lambda: cluster.get_active_amps()["a"] > 6, 30, "a charging vehicle")

        support.run_cli(cluster, "rule", "set", "south-stop" if support.IS_CONTROL else "emergency-stop", "--tier", "operator",
                        "--depot", "south", "--max-amps", "0", "--end-time", "+2s", token=tokens["operator"])
        time.sleep(4)

        exit_code = support.run_cli(cluster, *safety_cut, "--replace", token=tokens["safety"]).returncode
        get_status = cluster.send_request("GET", "/v1/rules/emergency-stop", token=tokens["safety"])[0]
        total_amps = sum(cluster.get_active_amps().values())
    return exit_code == 0, f"expected exit code 0 and 0 A after the safety cut, got exit code {exit_code} and {total_amps} A; its GET of that id gets {get_status}"


support.run_test(check_rule_id)
