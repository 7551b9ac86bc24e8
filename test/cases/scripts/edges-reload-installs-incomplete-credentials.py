"""A node keeps its earlier credentials and --tls-cert if the new files are invalid.

An interrupted copy leaves, in turn, a charger-ca.crt that ends inside its second PEM block, no gateway.crt, and a --tls-cert that
ends inside its intermediate certificate. With --control each file is left empty instead.
"""

import socket
import ssl
import time
from pathlib import Path

import edges_support as support
from ocpp_support import IS_CONTROL, make_charger, run_check, start_cluster, wait_until


def can_connect(connect):
    try:
        connect().close()
    except OSError as error:
        print(error)
        return False
    return True


def truncate_file(path):
    content = path.read_bytes()
    path.write_bytes(b"" if IS_CONTROL else content[:-200])
    time.sleep(3)
    return content


def check_reloads():
    with start_cluster() as cluster:
        gateway, api, results = cluster.gateways[0], cluster.get_nodes("api")[0], {}
        credentials_directory = Path(support.get_flag(gateway, "--credentials"))
        cluster.add_depot("yard", 200, [make_charger("a"), make_charger("b")])
        contexts = {charger_id: support.create_client_context(cluster.ca_file, support.issue_charger_certificate(cluster, charger_id)) for charger_id in "ab"}
        station = support.CertificateStation(cluster, "a", tls_context=contexts["a"])
        wait_until(lambda: len(station.profiles) == 2, 30, "the setup")

        def print_health(node):
            print(support.fetch_monitor_path(node, "/readyz"), support.list_metrics(node, "ampgrant_certificate_reload_failed"))

        content = truncate_file(credentials_directory / "charger-ca.crt")
        results["charger-ca.crt"] = cluster.get_explanation("a")["connected"]
        print_health(gateway)
        (credentials_directory / "charger-ca.crt").write_bytes(content)

        (credentials_directory / "gateway.crt").write_bytes(b"")
        if not IS_CONTROL:
            (credentials_directory / "gateway.crt").unlink()
        time.sleep(3)
        results["gateway.crt"] = can_connect(lambda: support.connect_with_certificate(cluster.ocpp_ports[0], contexts["b"], "/b").connection)
        print_health(gateway)

        root = support.create_certificate("root", is_ca=True)
        intermediate = support.create_certificate("intermediate", root, is_ca=True)
        leaf, key = support.create_certificate("api", intermediate)
        chain_path, key_path = cluster.directory / "https.crt", cluster.directory / "https.key"
        chain_path.write_bytes(support.encode_certificate(leaf) + support.encode_certificate(intermediate[0]))
        key_path.write_bytes(support.encode_private_key(key))
        cluster.kill_node(api)
        cluster.restart_node(api, "--tls-cert", str(chain_path), "--tls-key", str(key_path))
        context = ssl.create_default_context(cadata=support.encode_certificate(root[0]).decode())
        host, port = api["address"].split(":")

        def connect_to_api():
            return context.wrap_socket(socket.create_connection((host, int(port)), 5), server_hostname=host)

        time.sleep(1)
        wait_until(lambda: can_connect(connect_to_api), 20, "HTTPS at the api node")
        truncate_file(chain_path)
        results["--tls-cert"] = can_connect(connect_to_api)
        print_health(api)
        return all(results.values()), f"expected working connections after each invalid file, got {results}"


run_check(check_reloads)
