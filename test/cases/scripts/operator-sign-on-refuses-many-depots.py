"""A person gets the depots of all their groups with one role. Two groups have 600 depots each, or 400 with --control."""

from operator_sign_on import create_id_token, enable_sign_on
from store_support import IS_CONTROL, run_scenario


def check_sign_on(cluster):
    enable_sign_on(cluster)
    for group in ("east", "west"):
        depot_ids = [f"{group}-{index}" for index in range(400 if IS_CONTROL else 600)]
        cluster.call_api("POST", "/v1/tokens", {"id": group, "group": group, "role": "operator", "depots": depot_ids})
    status, response = cluster.send_request("POST", "/v1/sign-on", {"id_token": create_id_token("ada@example.com", ["east", "west"])})
    print(f"expected 200, actual {status}: {response.get('detail')}")
    return status != 200


run_scenario(check_sign_on, api_count=1)
