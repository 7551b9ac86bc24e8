"""An unconfirmed restore must not admit a session on a charger that follows no limit.

After the backup, a safety cap of 10 A is saved for an idle 32 A station that supports no profiles. The store is restored
and never confirmed, and a vehicle plugs in. With --control the backup has the cap.
"""

import time

from ocpp_harness import make_charger, start_cluster
from recovery_support import IS_CONTROL, AutostartStation, restore_dev_backup, run_dev_cli, run_in_network_namespace


def check_restore():
    with start_cluster() as cluster:
        backup_path = cluster.directory / "ampgrant.backup"
        cluster.add_depot("yard", 40, [make_charger("a", {"trust": "uncontrolled"})])
        station = AutostartStation(cluster, "a")
        time.sleep(6)
        run_dev_cli(cluster, "cluster", "backup", backup_path)
        cluster.put_cap("yard", 10)
        time.sleep(2)
        if IS_CONTROL:
            run_dev_cli(cluster, "cluster", "backup", backup_path)
        restore_dev_backup(cluster, backup_path)
        time.sleep(5)

        station.plug_vehicle()
        time.sleep(30)  # The last means of stopping a session takes about 10 s.
        answers = [message[2]["idTagInfo"]["status"] for message in station.log if message[0] == 3 and "transactionId" in message[2]]
        print(run_dev_cli(cluster, "status", "yard"))
        print(f"expected 0 A while the restore is unconfirmed; got {station.get_amps()} A after 30 s, and StartTransaction answers {answers}")
        return station.get_amps() > 0


run_in_network_namespace(check_restore)
