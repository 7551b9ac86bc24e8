"""Renaming one depot, inside the limit of 2,000,000 draining pairs, must not delay a safety cut in another.

Usage: topology-rename-depot [CHARGER_COUNT]
"""

from stress_probe import *

(charger_count,) = parse_arguments(3400)
hub = make_depot("hub", charger_count)
with start_cluster([hub, *make_fleet(20, 50)]) as cluster:
    cluster.plug_vehicles()
    charger_ids = iterate_charger_ids(20, 50)
    baseline = probe_cuts(cluster, charger_ids, "undisturbed", 2, 0.1)
    patch = {"depots": [{**hub, "id": "renamed"}], "removed_depots": ["hub"]}
    threading.Timer(0.3, lambda: log_message("PATCH", str(cluster.send_request("PATCH", "/v1/topology", patch))[:200])).start()
    exit_with_verdict(baseline, probe_cuts(cluster, charger_ids, "rename", 5, 0.1))
