"""The lowest and highest signed integer, and the highest unsigned one, are error codes over MQTT too.

A Modbus-to-MQTT converter forwards the registers in units of 0.01 A, and twice the 65535 of a failed measurement.
In the control, the bridge has --error-values 65535.
"""

import time

import clients_connectors as connectors
import clients_mqtt
import clients_support

LOAD_CENTIAMPS, ERROR_CODE = 2000, 65535


def check() -> tuple[bool, str]:
    depot = connectors.build_depot("north", 2, 200)
    depot["circuits"][0]["max_base_load_amps"] = 100
    flags = ["--scale", "0.01", *(["--error-values", str(ERROR_CODE)] if clients_support.IS_CONTROL else [])]
    with clients_support.start_cluster([depot]) as cluster, clients_mqtt.start_meter() as meter, \
            connectors.run_command(cluster, "meter", "bridge", "north", "main", *meter.bridge_arguments, *flags, token="meter"):
        for number in (1, 2):
            cluster.patch_charger(f"north-{number}", demand_max_amps=32)
        for value in [LOAD_CENTIAMPS] * 5 + [ERROR_CODE] * 2 + [LOAD_CENTIAMPS] * 20:
            meter.publish_reading(value)
            time.sleep(1)
        amps = sorted(cluster.get_active_amps().values())
        print(cluster.send_request("GET", "/v1/depots/north/status")[1]["circuits"][0]["base_load"])
    return amps == [32, 32], f"expected [32, 32] A 20 s after two error codes, got {amps} A"


clients_support.run_test(check)
