#!/usr/bin/env python3
"""The disk of a gateway's --ocpp-passwords hangs, and one OCPP charger disconnects. The other chargers must still get a safety cut within 1 s.

strace delays each stat of that file by HANG_SECONDS. In the control, the file hangs too, and no charger disconnects.
"""

import subprocess
import time

from ocpp_support import IS_CONTROL, Station, make_charger, measure_until, run_check, start_cluster, wait_until

HANG_SECONDS, OBSERVATION_SECONDS, CAP_AMPS = 60, 40, 10


def check_cut():
    with start_cluster() as cluster:
        cluster.add_depot("north", 100, [make_charger("leaving")])
        cluster.add_depot("south", 100, [make_charger("charging")])
        leaving, charging = Station(cluster, "leaving"), Station(cluster, "charging")
        wait_until(lambda: len(leaving.profiles) == len(charging.profiles) == 2, 30, "the setup")
        charging.plug_vehicle()
        wait_until(lambda: charging.get_amps() == 32, 30, "32 A")
        gateway = cluster.gateways[0]
        path = gateway["command"][gateway["command"].index("--ocpp-passwords") + 1]
        cluster.children.append(subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(gateway["pid"]), "-P", path, "-e", "trace=%%stat",
                                                  "-e", f"inject=%%stat:delay_enter={HANG_SECONDS}s"]))
        time.sleep(5)
        leaving.is_online = IS_CONTROL
        # A cut needs no reply, but the profile after an unanswered one does.
        time.sleep(1)
        cluster.put_cap("south", 2 * CAP_AMPS)
        time.sleep(2)
        cluster.put_cap("south", CAP_AMPS)
        delay_seconds = measure_until(lambda: charging.get_amps() <= CAP_AMPS, OBSERVATION_SECONDS)
        print("depots:", [(depot["id"], depot["condition"]) for depot in cluster.send_request("GET", "/v1/depots")[1]["depots"]], "amps:", charging.get_amps())
        actual = f"{charging.get_amps()} A after {OBSERVATION_SECONDS} s" if delay_seconds is None else f"it after {delay_seconds} s"
        return delay_seconds is not None and delay_seconds <= 1, f"expected the cut to {CAP_AMPS} A within 1 s, got {actual}"


run_check(check_cut)
