"""A restore does not make the CSMS bill a transaction twice.

The outbox takes a transaction of OCPP 1.6 in an outage of the CSMS, and a backup is taken. The CSMS returns and gets the whole
transaction. Then the backup is restored while the gateway restarts. With --control the backup is taken after the delivery.
"""

import time

from ocpp_support import IS_CONTROL, Csms, Station, make_charger, run_check, start_cluster, wait_until
from recovery_support import restore_dev_backup, run_dev_cli


def check_restore():
    with start_cluster() as cluster:
        csms, backup_path = Csms(cluster), cluster.directory / "ampgrant.backup"
        cluster.add_depot("north", 32, [make_charger("a")])
        station = Station(cluster, "a", settings={"AllowOfflineTxForUnknownId": "true"})
        wait_until(lambda: station.profiles and csms.list_payloads("BootNotification"), 60, "the charger's setup")
        time.sleep(4)
        csms.is_up = False
        time.sleep(2)
        station.plug_vehicle()
        wait_until(lambda: station.connectors[1].transaction and not station.billing_queue, 40, "an answered StartTransaction")
        station.unplug_vehicle()
        time.sleep(10)
        run_dev_cli(cluster, "cluster", "backup", backup_path)
        csms.is_up = True
        wait_until(lambda: csms.list_payloads("StopTransaction") and not station.billing_queue, 60, "the delivery of the transaction")
        time.sleep(5)
        if IS_CONTROL:
            run_dev_cli(cluster, "cluster", "backup", backup_path)
        cluster.kill_node(cluster.gateways[0])
        restore_dev_backup(cluster, backup_path, "--ignore-old-logs")
        cluster.restart_node(cluster.gateways[0])
        run_dev_cli(cluster, "cluster", "confirm", "--confirm-current")
        time.sleep(20)
        id_tags = [payload["idTag"] for payload in csms.list_payloads("StartTransaction")]
        stopped_ids = [payload["transactionId"] for payload in csms.list_payloads("StopTransaction")]
        return len(id_tags) == 1, f"the CSMS has starts with the id tags {id_tags} (expected one), and stops of the transactions {stopped_ids}"


run_check(check_restore)
