"""A restore does not return the trust of an OCPP charger unnoticed.

After the backup, three chargers lose their trust: by a loss of profiles, by other firmware, and by an overdraw.
After the restore and its confirmation each repeats its fault while it is offline. With --control the backup follows the faults.
"""

import time

from ocpp_harness import make_charger, start_cluster, wait_until
from recovery_support import IS_CONTROL, ConformingStation, restore_dev_backup, run_dev_cli, run_in_network_namespace

RATING_AMPS, FAULTS = 40, ("profiles", "firmware", "overdraw")


class FaultyStation(ConformingStation):
    ignores_limit, meter_interval_seconds = False, 1

    def get_amps(self):
        return 32 if self.ignores_limit else super().get_amps()


def check_restore():
    with start_cluster() as cluster:
        backup_path, stations, neighbors = cluster.directory / "ampgrant.backup", {}, {}
        for fault in FAULTS:
            cluster.add_depot(fault, RATING_AMPS, [make_charger(f"{fault}-a", {"firmware_version": "1.0"}), make_charger(f"{fault}-b")])
            stations[fault] = FaultyStation(cluster, f"{fault}-a", plugged_connectors={1}, meter_interval_seconds=1 if fault == "overdraw" else None)
            neighbors[fault] = ConformingStation(cluster, f"{fault}-b", plugged_connectors={1})

        def get_reasons():
            return {fault: cluster.get_explanation(f"{fault}-a").get("uncontrolled_reason") for fault in FAULTS}

        wait_until(lambda: all(station.get_amps() == 20 for station in (*stations.values(), *neighbors.values())), 40, "every vehicle has 20 A")
        time.sleep(5)
        run_dev_cli(cluster, "cluster", "backup", backup_path)
        stations["profiles"].profiles, stations["firmware"].firmware_version, stations["overdraw"].ignores_limit = {}, "2.0", True
        stations["profiles"].reboot_station()
        stations["firmware"].reboot_station()
        time.sleep(10)
        wait_until(lambda: all(get_reasons().values()), 40, "each faulty charger has lost its trust")
        stations["overdraw"].ignores_limit = False
        time.sleep(3)
        print("before the restore:", get_reasons())
        if IS_CONTROL:
            run_dev_cli(cluster, "cluster", "backup", backup_path)

        restore_dev_backup(cluster, backup_path)
        time.sleep(8)
        run_dev_cli(cluster, "cluster", "confirm", "--confirm-current")
        time.sleep(15)
        print("after the confirmation:", get_reasons())
        for station in stations.values():
            station.is_online = False
        time.sleep(0.5)
        stations["profiles"].profiles, stations["firmware"].ignores_limit, stations["overdraw"].ignores_limit = {}, True, True
        time.sleep(15)
        loads = {fault: stations[fault].get_amps() + neighbors[fault].get_amps() for fault in FAULTS}
        print(f"expected at most {RATING_AMPS} A in each depot; got {loads}")
        return max(loads.values()) > RATING_AMPS


run_in_network_namespace(check_restore)
