"""A limited readiness list is a prefix of the whole list, which has the worst first. In the control, the limit covers all vehicles."""

import time

import clients_connectors as connectors
import clients_support
import harness


def check() -> tuple[bool, str]:
    with clients_support.start_cluster([connectors.build_depot("north", 3)]) as cluster:
        def list_states(limit: int) -> list[str]:
            return [vehicle["state"] for vehicle in cluster.send_request("GET", f"/v1/readiness?all=true&limit={limit}")[1]["vehicles"]]

        for number in (1, 2, 3):
            cluster.patch_charger(f"north-{number}", demand_max_amps=32)
        for number in (1, 2):
            cluster.send_request("PUT", f"/v1/departures/run-{number}", {
                "charger": f"north-{number}", "departure_time": connectors.format_time(time.time() + 8 * 3600), "energy_wh": 20_000})
        all_states = ["unknown", "on_track", "on_track"]
        harness.wait_until(lambda: list_states(1000) == all_states, 30, f"the states {all_states}")
        limit = 3 if clients_support.IS_CONTROL else 2
        return list_states(limit) == all_states[:limit], f"expected the states {all_states[:limit]} with limit={limit}, got {list_states(limit)}"


clients_support.run_test(check)
