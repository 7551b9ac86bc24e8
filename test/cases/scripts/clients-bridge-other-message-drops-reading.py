"""A meter's topic also has messages of other components, as on Shelly's events/rpc. They must not discard the readings between them.

Each second the device publishes another component's status, a reading, and a third status. In the control, it publishes only the reading.
"""

import threading
import time
from contextlib import suppress

import clients_connectors as connectors
import clients_mqtt
import clients_support

LOAD_AMPS, MAX_LOAD_AMPS = 20, 190


def check() -> tuple[bool, str]:
    depot = connectors.build_depot("north", 2, 200)
    depot["circuits"][0]["max_base_load_amps"] = MAX_LOAD_AMPS
    with clients_support.start_cluster([depot]) as cluster, clients_mqtt.start_meter() as meter, \
            connectors.run_command(cluster, "meter", "bridge", "north", "main", *meter.bridge_arguments, token="meter") as bridge:
        def publish_other_status() -> None:
            if not clients_support.IS_CONTROL:
                meter.send_packet(0x30, len(clients_mqtt.TOPIC).to_bytes(2, "big") + clients_mqtt.TOPIC + b'{"temperature": 41.5}')
            time.sleep(0.05)

        def publish_readings() -> None:
            with suppress(ConnectionError):
                while True:
                    publish_other_status()
                    meter.publish_reading(LOAD_AMPS)
                    time.sleep(0.05)
                    publish_other_status()
                    time.sleep(0.85)

        threading.Thread(target=publish_readings, daemon=True).start()
        for number in (1, 2):
            cluster.patch_charger(f"north-{number}", demand_max_amps=32)
        time.sleep(20)
        amps = sorted(cluster.get_active_amps().values())
        print(*bridge.lines[:4], sep="\n")
    return amps == [32, 32], f"expected [32, 32] A beside a reading of {LOAD_AMPS} A each second, got {amps} A"


clients_support.run_test(check)
