"""A takeover must not pause a charging OCPP vehicle for the last Status of a connection that its charger has left.

Twelve stations on 400 A wait at 0 A under a cap. Each loses the link to its gateway and connects to the other, and the cap is deleted.
Then the controllers are restarted, and one gateway is paused for 0.3 s. With --control, the first gateway sees each connection end.
"""

import asyncio
import signal
import time

from record_cluster import IS_CONTROL, run_scenario, wait_until
from record_devices import Csms, OcppStation

CHARGER_IDS = [f"bus-{index}" for index in range(12)]


async def run_takeover(cluster):
    await Csms(cluster).start_server()
    chargers = [{"id": charger_id, "circuit": "main", "max_amps": 32, "protocol": "ocpp", "ocpp": {"trust": "leased"}} for charger_id in CHARGER_IDS]
    await cluster.call_api("PUT", "/v1/topology", {"depots": [{"id": "north", "circuits": [{"id": "main", "rating_amps": 400}], "chargers": chargers}]})
    passwords = await cluster.create_passwords(CHARGER_IDS)
    stations = [OcppStation(cluster, charger_id, passwords[charger_id], is_version_16=index % 2 == 0, source_host=f"127.2.0.{index + 1}")
                for index, charger_id in enumerate(CHARGER_IDS)]

    async def are_stations_trusted():
        status = await cluster.call_api("GET", "/v1/depots/north/status")
        return status.get("connected_count") == len(stations) and not status["uncontrolled_count"]

    await wait_until(are_stations_trusted, 60, "each station has finished its setup", 0.3)
    await cluster.call_api("PUT", "/v1/rules/stop", {"tier": "safety", "scope": {"depot": "north"}, "max_amps": 0})
    await asyncio.sleep(2)
    for station in stations:
        station.plug_vehicle(vehicle=station.id)
    await asyncio.sleep(3)
    first_gateways = [station.node_name for station in stations]
    for station in stations:
        gateway_host = cluster.find_node(station.node_name).host
        if not IS_CONTROL:
            await cluster.drop_packets([(station.source_host, gateway_host), (gateway_host, station.source_host)])
        station.close_connection()
    await asyncio.sleep(2.5)
    await cluster.call_api("DELETE", "/v1/rules/stop")
    await wait_until(lambda: all(station.plugs[0].draw_amps == 32 for station in stations), 20, "each vehicle draws 32 A")
    await asyncio.sleep(2)
    for controller in cluster.get_nodes("controller"):
        await cluster.stop_node(controller)
    takeover_time, delayed_gateway = time.time(), cluster.get_nodes("gateway")[1].process
    delayed_gateway.send_signal(signal.SIGSTOP)
    for controller in cluster.get_nodes("controller"):
        cluster.start_node(controller)
    await asyncio.sleep(0.3)
    delayed_gateway.send_signal(signal.SIGCONT)
    await asyncio.sleep(8)
    stopped_ids = {entry["charger"] for entry in cluster.record if entry["kind"] == "limit" and entry["time"] > takeover_time and not entry["amps"]}
    for station, first_gateway in zip(stations, first_gateways):
        print(first_gateway, station.node_name, station.amps, (await cluster.call_api("GET", f"/v1/chargers/{station.id}/explanation"))["explanation"][:150])
    return not stopped_ids, f"expected no stop after the takeover, got {len(stopped_ids)} of {len(stations)}"


run_scenario(run_takeover, uses_csms=True)
