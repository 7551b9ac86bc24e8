"""After an admin has revoked a person's token, the ID token of that sign-on gives no new one, also if the provider's clock is 2 minutes ahead.

With --control the provider's clock is right.
"""

import time
import types

import operator_sign_on
from store_support import IS_CONTROL, run_scenario

CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else 120


def check_revocation(cluster):
    operator_sign_on.time = types.SimpleNamespace(time=lambda: time.time() + CLOCK_OFFSET_SECONDS)
    operator_sign_on.enable_sign_on(cluster)
    cluster.call_api("POST", "/v1/tokens", {"id": "admins", "role": "admin", "group": "admins"})
    request = {"id_token": operator_sign_on.create_id_token("kim@example.com", ["admins"])}
    first = cluster.call_api("POST", "/v1/sign-on", request)
    time.sleep(5)
    cluster.call_api("DELETE", f"/v1/tokens/{first['id']}")
    time.sleep(2)
    status, second = cluster.send_request("POST", "/v1/sign-on", request)
    use_status = cluster.send_request("GET", "/v1/tokens", token=second["token"])[0] if status < 300 else None
    print(f"expected 401 for the ID token from before the revocation; actual {status}, and GET /v1/tokens with the new token: {use_status}")
    return status != 401


run_scenario(check_revocation, api_count=1)
