"""A departure at risk is given to another vehicle, which will leave short too. The stream must name that vehicle, and end the first one's risk.

In the control, the second vehicle gets a departure with a new id, and the first departure is deleted.
"""

import time

import clients_connectors as connectors
import clients_support
import harness


def check() -> tuple[bool, str]:
    with clients_support.start_cluster([connectors.build_depot("north")]) as cluster, \
            connectors.run_command(cluster, "events", "--json", "--type", "vehicle.at_risk,vehicle.risk_ended") as stream:
        def send_write(method: str, path: str, body: harness.Json | None = None) -> None:
            status, response = cluster.send_request(method, path, body)
            if status != 200:
                raise RuntimeError(f"{method} {path} returned {status}: {response}")

        def put_departure(departure_id: str, number: int) -> None:
            send_write("PUT", f"/v1/departures/{departure_id}", {
                "vehicle": f"van-{number}", "charger": f"north-{number}", "departure_time": connectors.format_time(time.time() + 3600), "energy_wh": 200_000})

        def list_streamed_vehicles() -> list[str]:
            latest_types = {event.get("vehicle"): event["type"] for event in stream.list_events()}
            return sorted(vehicle for vehicle, event_type in latest_types.items() if event_type == "vehicle.at_risk")

        for number in (1, 2):
            cluster.patch_charger(f"north-{number}", demand_max_amps=32)
        time.sleep(5)
        put_departure("early-run", 1)
        harness.wait_until(lambda: list_streamed_vehicles() == ["van-1"], 30, "the risk of van-1")
        if clients_support.IS_CONTROL:
            send_write("DELETE", "/v1/departures/early-run")
        put_departure("other-run" if clients_support.IS_CONTROL else "early-run", 2)
        time.sleep(15)
        expected = [vehicle["vehicle"] for vehicle in cluster.send_request("GET", "/v1/readiness")[1]["vehicles"] if vehicle["state"] == "short"]
        if expected != ["van-2"]:
            raise RuntimeError(f"readiness lists {expected} as short, expected van-2")
        return list_streamed_vehicles() == expected, f"expected {expected} at risk in the stream as in readiness, got {list_streamed_vehicles()}"


clients_support.run_test(check)
