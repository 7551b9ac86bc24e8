"""After a power loss the record store resumes once all members run, also if a replacement had not yet copied its database.

A store is added, and a dead one is removed. The new one has under 1 GiB free, which postpones its copy as a large database would. All machines then
lose power, and return with enough space. With --control the copy ends before the power loss.
"""

import subprocess
import time

from operator_billing import kill_stores
from store_disks import list_problems, set_free_space, wait_until_healthy, write_rule_changes
from store_support import IS_CONTROL, make_depot, run_scenario, wait_until
from tools_support import create_store, run_cli


def check_power_loss(cluster):
    wait_until_healthy(cluster)
    cluster.call_api("PUT", "/v1/depots/north", make_depot("north"))
    write_rule_changes(cluster, "north")
    leader = cluster.get_store_leader()
    dead_store, new_store = next(node for node in cluster.stores if node is not leader), create_store(cluster, 3)
    cluster.stop_node(dead_store)
    directory = cluster.get_data_directory(new_store)
    directory.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={4096 if IS_CONTROL else 1000}m,mode=700", "tmpfs", directory], check=True)
    cluster.start_node(new_store)
    run_cli(cluster, "cluster", "add", new_store.name, new_store.address)
    cluster.wait_until_ready([new_store])
    time.sleep(3)
    run_cli(cluster, "cluster", "remove", dead_store.name)
    cluster.stores = [*(node for node in cluster.stores if node is not dead_store), new_store]
    cluster.peers = ",".join(f"{node.name}={node.address}" for node in cluster.stores)
    cluster.wait_until_ready()
    time.sleep(8)
    print(run_cli(cluster, "cluster", "status").stdout)
    cluster.call_api("GET", "/v1/billing")
    kill_stores(cluster)
    set_free_space(cluster, new_store, 4096)
    for node in cluster.stores:
        cluster.clear_runtime_directory(node)
        cluster.start_node(node)
    cluster.wait_until_ready()
    has_resumed = wait_until(lambda: cluster.send_request("GET", "/v1/billing")[0] == 200, 45)
    print(f"expected the record store to resume within 45 s without the removed {dead_store.name}; resumed: {has_resumed}; problems: {list_problems(cluster)}")
    return not has_resumed


run_scenario(check_power_loss, api_count=1)
