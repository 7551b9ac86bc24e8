"""An override from a member that has not yet copied the record database says that the records are lost.

One store rejoins with an empty disk that has under 1 GiB free, which postpones its copy as a large database would. The other two
are then lost. With --control the survivor has no directory for records at all, which gets the documented warning.
"""

import json
import shutil
import subprocess
import time

from operator_billing import enable_ocpp, kill_stores, list_pending_id_tags, run_transaction
from store_disks import set_free_space, wait_until_healthy, write_rule_changes
from store_support import IS_CONTROL, run_scenario, wait_until
from tools_support import run_cli


def check_override(cluster):
    wait_until_healthy(cluster)
    station, = enable_ocpp(cluster, ["a"])
    run_transaction(station, "OLD")
    write_rule_changes(cluster, "north")
    leader = cluster.get_store_leader()
    survivor = next(node for node in cluster.stores if node is not leader)
    directory = cluster.get_data_directory(survivor)
    cluster.stop_node(survivor)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1000m,mode=700", "tmpfs", directory], check=True)
    cluster.start_node(survivor)
    cluster.wait_until_ready()
    wait_until(lambda: "copying the record database" in str(cluster.call_api("GET", "/v1/cluster")["problems"]), 30, "the copy is due")
    time.sleep(3)
    kill_stores(cluster)
    set_free_space(cluster, survivor, 4096)
    if IS_CONTROL:
        shutil.rmtree(directory / "records")
    report = json.loads(run_cli(cluster, "cluster", "override", directory, "--confirm-stopped", "--json").stdout)
    cluster.token = report["token"]
    cluster.start_node(survivor)
    wait_until(lambda: cluster.send_request("GET", "/v1/rules")[0] == 200, 40, "the api node accepts the token")
    id_tags = list_pending_id_tags(cluster)
    print(f"expected ['OLD'] or a warning; actual {id_tags}, warnings {report.get('warnings')}, is_complete {report['plan']['is_complete']}")
    return not id_tags and not report.get("warnings")


run_scenario(check_override, api_count=1, controller_count=1, gateway_count=1)
