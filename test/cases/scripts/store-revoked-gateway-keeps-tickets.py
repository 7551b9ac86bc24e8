"""The revocation of a gateway's key ends the tickets under its secret, and chargers keep their second path.

A gateway is removed and revoked. A ticket from before must open no session: not at once, not at a restarted gateway,
and not after a restore of an earlier backup. With --control nothing is revoked, and that ticket must stay valid.
"""

import asyncio
import socket

from recovery_support import IS_CONTROL, restore_backup, run_cli, take_backup
from testbed import CHARGER_HOST, Session, make_depot, run_scenario, wait_until


async def is_ticket_accepted(gateway, ticket):
    with socket.socket(type=socket.SOCK_DGRAM) as datagram_socket:
        datagram_socket.bind((CHARGER_HOST, 0))
        datagram_socket.settimeout(1)
        session = Session(gateway.host, datagram_socket, *ticket)
        try:
            return session.open_datagram(await asyncio.to_thread(datagram_socket.recv, 2048)) is not None
        except TimeoutError:
            return False


async def check_tickets(cluster):
    await cluster.install_depots([make_depot("north", 64, "a")])
    charger, (home, standby, removed) = cluster.chargers["a"], cluster.get_nodes("gateway")
    charger.set_demand(32)
    old_ticket, backup_path = charger.ticket, await take_backup(cluster)

    async def check_stage(stage):
        """Return whether the old ticket or the second path is wrong."""
        async def is_new_ticket_accepted():
            return all([await is_ticket_accepted(gateway, charger.ticket) for gateway in (home, standby)])

        has_second_path = await wait_until(is_new_ticket_accepted, 20) < 20
        is_accepted = await is_ticket_accepted(standby, old_ticket)
        print(f"{stage}: old ticket accepted {is_accepted} (expected {IS_CONTROL}), second path {has_second_path} (expected True)")
        return is_accepted != IS_CONTROL or not has_second_path

    await cluster.stop_node(removed)
    if not IS_CONTROL:
        await run_cli(cluster, "key", "revoke", "--allow-in-use", cluster.directory / "cluster" / removed.name / "credentials/node.crt")
    await asyncio.sleep(3)
    failures = [await check_stage("revocation")]
    await cluster.stop_node(standby)
    cluster.start_node(standby)
    failures.append(await check_stage("restart"))
    await restore_backup(cluster, backup_path)
    await run_cli(cluster, "cluster", "confirm", "--confirm-current")
    await asyncio.sleep(3)
    failures.append(await check_stage("restore"))
    print(f"lease expiries: {charger.expiry_count} (expected 0)")
    return any(failures) or charger.expiry_count > 0


run_scenario(check_tickets)
