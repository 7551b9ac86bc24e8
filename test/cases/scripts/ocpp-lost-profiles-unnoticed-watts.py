#!/usr/bin/env python3
"""A charger with ocpp.unit W that loses its profiles in a reboot loses its trust, or status warns that a loss cannot be noticed.

It answers GetCompositeSchedule in the requested unit, and in amperes if the request names none. In the control, that default is watts.
"""

import time

from ocpp_support import IS_CONTROL, Station, make_charger, run_check, start_cluster, wait_until


class ConvertingStation(Station):
    def build_composite_schedule(self, payload):
        schedule = super().build_composite_schedule(payload)
        if payload.get("chargingRateUnit", "W" if IS_CONTROL else "A") == "W":
            schedule["chargingRateUnit"] = "W"
            schedule["chargingSchedulePeriod"][0]["limit"] = round(schedule["chargingSchedulePeriod"][0]["limit"] * 690)
        return schedule


def check_trust():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 120, [make_charger(charger_id, {"unit": "W", "output": "dc"}, max_amps=100) for charger_id in "ab"])
        stations = [ConvertingStation(cluster, charger_id, connector_max_amps=100, subprotocol="ocpp2.0.1") for charger_id in "ab"]
        wait_until(lambda: all(len(station.profiles) == 2 for station in stations), 20, "the setup")
        for station in stations:
            station.plug_vehicle()
        wait_until(lambda: all(station.get_amps() == 49 for station in stations), 20, "equal shares")
        time.sleep(3)
        with stations[0].lock:
            stations[0].profiles = {}
            stations[0].reboot_station()
        time.sleep(15)
        explanation = cluster.get_explanation("a")
        print(explanation["explanation"])
        stations[0].is_online, stations[0].profiles = False, {}
        time.sleep(10)
        total_amps = sum(station.get_amps() for station in stations)
        return bool(explanation.get("uncontrolled_reason") or explanation.get("warning")), (
            f"expected a loss of trust or a warning after the first reboot, got uncontrolled_reason={explanation.get('uncontrolled_reason')!r}, "
            f"warning={explanation.get('warning')!r}, and {total_amps} A on 120 A after a second reboot without a link")


run_check(check_trust)
