"""The vehicles and risks of a removed depot get their closing events. In the control, only the charger and the departure are removed."""

import time

import clients_connectors as connectors
import clients_support
import harness

OBSERVATION_SECONDS = 45


def check() -> tuple[bool, str]:
    with clients_support.start_cluster([connectors.build_depot("north"), connectors.build_depot("south")]) as cluster, \
            connectors.run_command(cluster, "events", "--json", "--type", "vehicle") as stream:
        def list_types() -> list[str]:
            return sorted(event["type"] for event in stream.list_events())

        def send_write(method: str, path: str, body: harness.Json | None = None) -> None:
            status, response = cluster.send_request(method, path, body)
            if status != 200:
                raise RuntimeError(f"{method} {path} returned {status}: {response}")

        time.sleep(5)
        cluster.patch_charger("north-1", demand_max_amps=32)
        time.sleep(3)
        send_write("PUT", "/v1/departures/early", {"charger": "north-1", "departure_time": connectors.format_time(time.time() + 3600), "energy_wh": 200_000})
        harness.wait_until(lambda: list_types() == ["vehicle.at_risk", "vehicle.plugged"], 30, "the opening events")
        if clients_support.IS_CONTROL:
            send_write("DELETE", "/v1/departures/early")
            depot = connectors.build_depot("north")
            send_write("PUT", "/v1/depots/north", {**depot, "chargers": depot["chargers"][1:]})
        else:
            send_write("DELETE", "/v1/depots/north")
        time.sleep(2)
        cluster.patch_charger("north-1", demand_max_amps=0)
        expected = ["vehicle.at_risk", "vehicle.plugged", "vehicle.risk_ended", "vehicle.unplugged"]
        connectors.poll_until(lambda: list_types() == expected, OBSERVATION_SECONDS)
        print("sessions:", cluster.send_request("GET", "/v1/sessions")[1])
        return list_types() == expected or "gap" in list_types(), f"expected the events {expected} or a gap, got {list_types()}"


clients_support.run_test(check)
