"""Two vehicles have two sessions, also if the second is authorized with the depot's resume_id_tag after the charger has reconnected.

While the charger is offline, the first driver ends the transaction with the card and leaves, and the second vehicle plugs in.
The gateway sends no remote start. With --control, the second vehicle has another tag.
"""

import time

from gateway_metering import MeteredStation, compare_energy, list_sessions
from ocpp_support import IS_CONTROL, Csms, make_charger, run_check, start_cluster, wait_until

RESUME_ID_TAG = "DEPOT-NORTH"


def check_sessions():
    with start_cluster() as cluster:
        Csms(cluster)
        cluster.add_depot("north", 200, [make_charger("a", {"resume_id_tag": RESUME_ID_TAG})])
        wait_until(lambda: cluster.send_request("PUT", "/v1/vehicles/van-a", {"depot": "north", "tags": ["DRIVER-A"]})[0] == 200, 5, "the vehicle is saved")
        station = MeteredStation(cluster, "a")
        wait_until(lambda: station.profiles, 30, "the setup")
        time.sleep(3)
        station.plug_vehicle(id_tag="DRIVER-A")
        time.sleep(8)
        station.is_online = False
        time.sleep(2)
        with station.lock:
            station.stop_transaction(station.connectors[1], "Local")
        station.unplug_vehicle()
        time.sleep(6)
        station.plug_vehicle(id_tag=None)
        time.sleep(8)
        # OCPP 1.6, section 4.9: after a time offline, a charger sends only its present status.
        with station.lock:
            station.queue[:] = station.queue[-1:]
        station.is_online = True
        wait_until(lambda: not station.billing_queue, 30, "an empty queue")
        time.sleep(5)
        with station.lock:
            station.start_transaction(station.connectors[1], "DRIVER-B" if IS_CONTROL else RESUME_ID_TAG)
        time.sleep(8)
        station.unplug_vehicle()
        is_correct, summary = compare_energy(cluster, {"north": station})
        vehicles = [session.get("vehicle") for session in list_sessions(cluster, "north")]
    return is_correct, f"{summary}; their vehicles are {vehicles}, and the charger got {len(station.list_calls('RemoteStartTransaction'))} remote starts"


run_check(check_sessions)
