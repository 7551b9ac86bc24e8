"""A site node that owns its depot and reads healthy must send its sessions, also over a slow uplink.

A relay delays the uplink's IP packets. The round trip is 1.4 s, and with --control 0.7 s.
"""

from limits_network import IS_CONTROL, make_depot, require_until, run_case, wait_until

ROUND_TRIP_MS, TIMEOUT_SECONDS, CHARGER_COUNT = 700 if IS_CONTROL else 1400, 45, 6


def check_records(cluster):
    def count_sessions():
        return len(cluster.call_api("GET", "/v1/sessions")[1]["sessions"])

    cluster.set_uplink(round_trip_ms=ROUND_TRIP_MS)
    cluster.start_nodes(cluster.get_nodes("store", "controller", "gateway", "api"))
    require_until(lambda: cluster.call_api("GET", "/v1/depots")[0] == 200, 60, "the api answers 200")
    cluster.run_cli("topology", "apply", "-f", cluster.topology_file, "--allow-loosening")
    site, = cluster.get_nodes("site")
    cluster.start_nodes([site])
    require_until(lambda: site.get_metric("ampgrant_site_has_depot"), 60, "the site owns its depot")
    cluster.start_nodes(cluster.get_nodes("sim"))
    require_until(lambda: cluster.sum_metric("sim", "ampgrant_sim_connected_chargers") == CHARGER_COUNT, 60, "all chargers are connected")
    cluster.call_simulator("POST", "/v1/chargers:batch", {"chargers": [{"id": f"north-{index}", "demand_max_amps": 32} for index in range(CHARGER_COUNT)]})
    wait_until(lambda: count_sessions() == CHARGER_COUNT, TIMEOUT_SECONDS, 0.5)
    return count_sessions() == CHARGER_COUNT, (
        f"with a round trip of {ROUND_TRIP_MS} ms, expected {CHARGER_COUNT} sessions, actual {count_sessions()}; the spool has "
        f"{site.get_metric('ampgrant_site_spool_bytes'):.0f} bytes, and the cluster's problems are {cluster.call_api('GET', '/v1/cluster')[1]['problems']}")


run_case(check_records, [make_depot("north", CHARGER_COUNT, site_node=True, offline_percent=100)], zones={"store": (1,), "controller": (1,), "gateway": (1,), "api": (1,), "sim": (4,)})
