"""Ditto marks in two adjacent text columns do not shift a row's values to other columns.

With --control the row repeats the texts instead.
"""

import clients_support as support
import harness


def check_columns() -> tuple[bool, str]:
    texts = "Hall,checked" if support.IS_CONTROL else '","'
    sheet = ("depot,circuit,parent,description,notes,rating_amps,max_base_load_amps\n"
             "yard,main,,Hall,checked,400,\n"
             f"yard,panel,main,{texts},100,30\n")
    with support.start_cluster([harness.make_two_van_depot()]) as cluster:
        result = support.run_cli(cluster, "topology", "apply", "--csv", "--partial", "-f", "-", input_text=sheet)
        if result.returncode == 3 and not support.IS_CONTROL:
            return True, "expected a refusal or the sheet's values, got a refusal"
        print(support.require_success(result))
        panel = next(circuit for circuit in cluster.send_request("GET", "/v1/depots/yard")[1]["circuits"] if circuit["id"] == "panel")
    return (panel["rating_amps"], panel.get("max_base_load_amps")) == (100, 30), (
        f"expected a refusal, or rating_amps 100 and max_base_load_amps 30; got exit code 0 and {panel}")


support.run_test(check_columns)
