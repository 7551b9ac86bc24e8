"""A gateway that is added by the steps of docs/deployment.md serves the OCPP chargers that dial the cluster's --gateway-hosts.

With --control, `init node` repeats --gateway-hosts, which the guide does not ask for.
"""

import subprocess

from ocpp_support import IS_CONTROL, Station, make_charger, measure_until, run_check, start_cluster, wait_until


def check_added_gateway():
    with start_cluster() as cluster:
        cluster.add_depot("north", 32, [make_charger("a")])
        station = Station(cluster, "a")
        station.plug_vehicle()
        wait_until(lambda: station.profiles and station.get_amps() == 32, 60, "a limit of 32 A")
        # dev has run init with --gateway-hosts localhost. The added gateway takes the address of the first one.
        nodes_directory, gateway = cluster.directory / "nodes", cluster.gateways[0]
        subprocess.run([cluster.binary, "init", "node", "gateway", "gateway-9", "--output-dir", nodes_directory, *(["--gateway-hosts", "localhost"] if IS_CONTROL else [])],
                       check=True, stdout=subprocess.DEVNULL)
        cluster.kill_node(gateway)
        gateway["command"] = [argument.replace(gateway["name"], "gateway-9") for argument in gateway["command"]]
        cluster.restart_node(gateway)
        wait_until(lambda: any(node["name"] == "gateway-9" and node["reachable"] for node in cluster.send_request("GET", "/v1/cluster")[1]["gateways"]), 30, "gateway-9 runs")
        cluster.put_cap("north", 10)
        is_cut = measure_until(lambda: station.get_amps() <= 10, 15) is not None
        return is_cut, f"the charger draws {station.get_amps()} A (expected at most 10 A); its last error: {station.last_error}"


run_check(check_added_gateway)
