"""After a restore, no write may risk the last profile of a charger whose guard a failed write has deleted (O6).

With --control the charger reconnects without a restore.
"""

import time

from ocpp_peers import Station
from ocpp_support import IS_CONTROL, make_charger, run_check, start_cluster, wait_until
from recovery_support import restore_dev_backup, run_dev_cli


class StationWithFailingWrites(Station):
    """Once fails_at_guard is set, the next write of the guard and all later writes delete the profile that they replace."""

    fails_at_guard, has_failed = False, False

    def handle_call(self, action, payload):
        if action == "GetCompositeSchedule" and self.fails_at_guard and not self.has_failed:
            return {"status": "Rejected"}  # A boot that no reading confirms renews the guard.
        profile = payload.get("csChargingProfiles")
        if profile and (self.has_failed or self.fails_at_guard and profile["stackLevel"] == 0):
            self.has_failed = True
            self.profiles = {key: other for key, other in self.profiles.items() if key != profile["chargingProfileId"]}
            return {"status": "Rejected"}
        return super().handle_call(action, payload)


def check_restore():
    with start_cluster() as cluster:
        cluster.add_depot("north", 32, [make_charger("a")])
        cluster.put_cap("north", 10)
        station = StationWithFailingWrites(cluster, "a", plugged_connectors={1})
        wait_until(lambda: cluster.is_cap_enforced("north") and station.get_amps() == 10, 60, "an enforced limit of 10 A")
        time.sleep(2)
        backup_path = cluster.directory / "ampgrant.backup"
        run_dev_cli(cluster, "cluster", "backup", backup_path)
        station.fails_at_guard = True
        station.reboot_station()
        wait_until(lambda: station.has_failed, 30, "a failed write of the guard")
        time.sleep(2)
        station.is_online = False
        if not IS_CONTROL:
            restore_dev_backup(cluster, backup_path, "--ignore-old-logs")
        time.sleep(5)
        connection_count, station.is_online = station.connection_count, True
        wait_until(lambda: station.connection_count > connection_count, 10, "a new connection")
        time.sleep(8)
        return station.get_amps() <= 10, f"the charger draws {station.get_amps()} A with {len(station.profiles)} profiles (expected at most 10 A)"


run_check(check_restore)
