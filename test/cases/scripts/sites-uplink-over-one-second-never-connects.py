"""A site node must serve its depot over an uplink with a round trip of up to 1.5 s, also after a change of the store's leader.

A relay delays the uplink's IP packets, so that the TCP handshake is delayed too. The round trip is 1.4 s, and with --control 0.8 s.
"""

from limits_network import IS_CONTROL, make_depot, require_until, run_case, send_request, wait_until

ROUND_TRIP_MS, TIMEOUT_SECONDS, CHARGER_COUNT = 800 if IS_CONTROL else 1400, 45, 6


def check_site(cluster):
    cluster.set_uplink(round_trip_ms=ROUND_TRIP_MS)
    cluster.start_nodes(cluster.get_nodes("store", "controller", "gateway", "api"))
    require_until(lambda: cluster.call_api("GET", "/v1/depots")[0] == 200, 60, "the api answers 200")
    cluster.run_cli("topology", "apply", "-f", cluster.topology_file, "--allow-loosening")
    site, = cluster.get_nodes("site")
    cluster.start_nodes([site])
    seconds = wait_until(lambda: site.get_metric("ampgrant_site_has_depot"), TIMEOUT_SECONDS, 0.3)
    if seconds > TIMEOUT_SECONDS:
        return False, f"with a round trip of {ROUND_TRIP_MS} ms the site has no depot after {TIMEOUT_SECONDS} s: {send_request(site.metrics_address, 'GET', '/readyz')[1].strip()}"
    cluster.start_nodes(cluster.get_nodes("sim"))
    require_until(lambda: cluster.sum_metric("sim", "ampgrant_sim_connected_chargers") == CHARGER_COUNT, 60, "all chargers are connected")
    cluster.call_simulator("POST", "/v1/chargers:batch", {"chargers": [{"id": "north-0", "demand_max_amps": 32}]})
    require_until(lambda: cluster.get_amps("north-0") > 6, 90, "the vehicle charges")
    cluster.kill_nodes([cluster.get_leader()])
    _, cut_seconds = cluster.measure_safety_cut("north-0", TIMEOUT_SECONDS)
    is_enforced = wait_until(lambda: cluster.call_api("GET", "/v1/rules/cut-north-0/status")[1].get("status") == "enforced", TIMEOUT_SECONDS, 0.5) <= TIMEOUT_SECONDS
    return cut_seconds <= TIMEOUT_SECONDS and is_enforced, (
        f"with a round trip of {ROUND_TRIP_MS} ms the site owns its depot after {seconds} s; after the leader's death a cut takes {cut_seconds} s, enforced: {is_enforced}")


run_case(check_site, [make_depot("north", CHARGER_COUNT, site_node=True, offline_percent=100)], zones={"store": (1, 1, 1), "controller": (1,), "gateway": (1,), "api": (1,), "sim": (4,)})
