"""A row with only a depot's fields is not dropped between two ditto marks.

With --control the notes are texts.
"""

import clients_support as support
import harness


def check_depot_row() -> tuple[bool, str]:
    note = "checked" if support.IS_CONTROL else '"'
    sheet = ("depot,time_zone,labels,circuit,rating_amps,notes\n"
             "yard,Europe/Berlin,region=west,,,checked\n"
             f"yard,,,main,400,{note}\n"
             f"port,Europe/Berlin,region=east,,,{note}\n"
             "port,,,main,200,\n")
    with support.start_cluster([harness.make_two_van_depot()]) as cluster:
        result = support.run_cli(cluster, "topology", "apply", "--csv", "--partial", "-f", "-", input_text=sheet)
        if result.returncode == 3 and not support.IS_CONTROL:
            return True, "expected a refusal or the sheet's values, got a refusal"
        print(support.require_success(result))
        depot = cluster.send_request("GET", "/v1/depots/port")[1]
    stored_values = depot.get("time_zone"), depot.get("labels")
    return stored_values == ("Europe/Berlin", {"region": "east"}), (
        f"expected a refusal, or Europe/Berlin and region=east; got exit code 0 and {stored_values}")


support.run_test(check_depot_row)
