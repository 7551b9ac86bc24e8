"""An OpenADR report of a metered depot is marked if the meter has sent no reading in the reported interval.

The meter reports 100 A, but only from after that interval. With --control the depot has no base load, and so needs no mark.
"""

import time

import clients_connectors as connectors
import clients_support
import ocpp_harness
import ocpp_peers


def check() -> tuple[bool, str]:
    start_seconds = (time.time() - 120) // connectors.QUARTER_SECONDS * connectors.QUARTER_SECONDS - 3600
    with ocpp_harness.start_cluster() as cluster:
        def put_document(path: str, body: dict) -> None:
            status, response = cluster.send_request("PUT", path, body)
            if status >= 300:
                raise RuntimeError(f"PUT {path} returned {status}: {response}")

        cluster.add_depot("north", 200, [ocpp_harness.make_charger("north-1")])
        ocpp_peers.Station(cluster, "north-1")
        if not clients_support.IS_CONTROL:
            depot = cluster.send_request("GET", "/v1/depots/north")[1]
            put_document("/v1/depots/north", {**depot, "circuits": [{"id": "main", "rating_amps": 200, "max_base_load_amps": 120}]})
        ocpp_harness.wait_until(lambda: cluster.get_explanation("north-1").get("connected"), 30, "the charger's connection")
        for _ in range(6):
            if not clients_support.IS_CONTROL:
                put_document("/v1/depots/north/circuits/main/base-load", {"amps": [100] * 3})
            time.sleep(1)
        server = connectors.MockServer()
        server.events = [connectors.build_event("curtailment", start_seconds, "PT1H", [500], reportDescriptors=[{"payloadType": "DEMAND"}])]
        with connectors.run_openadr(cluster, server, "--depot", "north"):
            ocpp_harness.wait_until(lambda: server.reports, 30, "a report")
    payloads = server.reports[0]["resources"][0]["intervals"][0]["payloads"]
    return clients_support.IS_CONTROL or "DATA_QUALITY" in str(payloads), f"expected DATA_QUALITY for an hour without readings of the depot's meter, got {payloads}"


clients_support.run_test(check)
