"""In an outage of the CSMS, a charging station is stopped if its triggered statuses wait behind a billing call, which the gateway holds for 3 s.

Twelve stations get their caps at different phases of their retries. With --control, the CSMS stays up.
"""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until

CHARGER_IDS = "abcdefghijkl"


class TriggeredStatusStation(Station):
    """Gives each connector the whole profile, queues its untriggered statuses with its billing messages, and takes 0.7 s for each reply."""

    connector_count = 2
    meter_interval_seconds = 10
    shares_maximum = False

    def report_state(self):
        queue_length = len(self.queue)
        super().report_state()
        self.billing_queue += self.queue[queue_length:]
        del self.queue[queue_length:]

    def handle_reply(self, call, reply):
        time.sleep(0.7)
        super().handle_reply(call, reply)


def check_draw():
    with start_cluster() as cluster:
        csms = Csms(cluster)
        for charger_id in CHARGER_IDS:
            cluster.add_depot(charger_id, 200, [make_charger(charger_id, {"trust": "leased", "connectors": 2}, max_amps=64, min_amps=12)])
        stations = [TriggeredStatusStation(cluster, charger_id) for charger_id in CHARGER_IDS]
        time.sleep(25)
        for station in stations:
            for connector_id in station.connectors:
                station.plug_vehicle(connector_id, f"DRIVER-{connector_id}")
        wait_until(lambda: all(station.get_amps() == 64 for station in stations), 40, "all vehicles charge")
        time.sleep(8)
        for charger_id in CHARGER_IDS:
            cluster.put_cap(charger_id, 0)
        time.sleep(12)
        csms.is_up = IS_CONTROL
        time.sleep(20)
        for charger_id in CHARGER_IDS:
            cluster.put_cap(charger_id, 16)
            time.sleep(0.7)
        time.sleep(45)
        amps = [station.get_amps() for station in stations]
        return 0 not in amps, f"45 s after their caps rose to 16 A, the stations draw {amps} A"


run_check(check_draw)
