"""The CSMS returns after an outage of 90 s. A second later, a driver shows a tag at each of 20 chargers.

The control has an outage of 2 s.
"""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, measure_until, run_check, start_cluster, wait_until

CHARGER_COUNT, MAX_DELAY_SECONDS = 20, 5


class TimedStation(Station):
    authorized_at = None

    def handle_reply(self, call, reply):
        if call[0] == "Authorize" and reply[0] == 3:
            self.authorized_at = time.monotonic()
        super().handle_reply(call, reply)


def check_behaviour():
    with start_cluster() as cluster:
        charger_ids = [f"c{index}" for index in range(CHARGER_COUNT)]
        cluster.add_depot("yard", 1000, [make_charger(charger_id) for charger_id in charger_ids])
        csms = Csms(cluster)
        stations = [TimedStation(cluster, charger_id) for charger_id in charger_ids]
        wait_until(lambda: all(len(station.profiles) >= 2 for station in stations) and len(csms.list_payloads("BootNotification")) >= CHARGER_COUNT, 60, "the setups")
        time.sleep(3)
        csms.is_up = False
        time.sleep(2 if IS_CONTROL else 90)
        csms.is_up = True
        time.sleep(1)
        sent_at, connection_counts = time.monotonic(), [station.connection_count for station in stations]
        for station in stations:
            with station.lock:
                station.queue.append(("Authorize", {"idTag": "DRIVER-A"}, None))
        measure_until(lambda: all(station.authorized_at for station in stations), 60)
        delays = sorted(round((station.authorized_at or time.monotonic()) - sent_at, 1) for station in stations)
        closed_count = sum(station.connection_count != count for station, count in zip(stations, connection_counts))
        print("seconds until each Authorize was answered:", delays)
        late_count = sum(delay > MAX_DELAY_SECONDS for delay in delays)
        return late_count == 0, f"with the CSMS up, expected no Authorize later than {MAX_DELAY_SECONDS} s, actual {late_count} of {CHARGER_COUNT}; {closed_count} connections were closed"


run_check(check_behaviour)
