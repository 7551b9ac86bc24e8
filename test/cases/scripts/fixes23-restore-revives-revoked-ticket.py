"""A standby ticket under a revoked gateway's secret opens a session during a restore.

The backup has the revocation, and one gateway restarts together with the stores.
With --control the stores restart without a restore.
"""

import asyncio
import socket
import time

from recovery_support import IS_CONTROL, restore_backup, run_cli, take_backup, wait_for_token
from testbed import CHARGER_HOST, Session, make_depot, run_scenario


async def record_acceptances(gateway, ticket, acceptance_times):
    while True:
        with socket.socket(type=socket.SOCK_DGRAM) as datagram_socket:
            datagram_socket.bind((CHARGER_HOST, 0))
            datagram_socket.settimeout(0.01)
            session = Session(gateway.host, datagram_socket, *ticket)
            try:
                if session.open_datagram(await asyncio.to_thread(datagram_socket.recv, 2048)) is not None:
                    acceptance_times.append(time.time())
            except TimeoutError:
                pass


async def check_ticket(cluster):
    await cluster.install_depots([make_depot("north", 64, "a")])
    _, gateway, removed = cluster.get_nodes("gateway")
    old_ticket, acceptance_times, stores = cluster.chargers["a"].ticket, [], cluster.get_nodes("store")
    await cluster.stop_node(removed)
    await run_cli(cluster, "key", "revoke", "--allow-in-use", cluster.directory / "cluster" / removed.name / "credentials/node.crt")
    await asyncio.sleep(2)
    backup_path = await take_backup(cluster)
    task = asyncio.create_task(record_acceptances(gateway, old_ticket, acceptance_times))
    for _ in range(5):
        for node in stores + [gateway]:
            await cluster.stop_node(node)
        for node in [gateway] + stores * IS_CONTROL:
            cluster.start_node(node)
        await (wait_for_token(cluster) if IS_CONTROL else restore_backup(cluster, backup_path))
        await asyncio.sleep(3)
        seconds = acceptance_times[-1] - acceptance_times[0] if acceptance_times else 0
        print(f"the old ticket was accepted {len(acceptance_times)} times within {seconds:.2f} s (expected 0)")
        if acceptance_times:
            break
        if not IS_CONTROL:
            await run_cli(cluster, "cluster", "confirm", "--confirm-current")
    task.cancel()
    return bool(acceptance_times)


run_scenario(check_ticket)
