"""A firewall forgets the idle connections of the OpenADR client and of a webhook, and drops their packets. New connections work.

The utility then publishes a limit, which must be saved and posted within OBSERVATION_SECONDS. In the control, the servers speak only HTTP/1.1.
"""

import os
import subprocess
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import clients_connectors as connectors
import clients_support
import harness

OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 120))
# The arguments are the target's URL, the certificate's path, and h2 or http/1.1. It prints its URL, and then the port of each client.
PROXY_SOURCE = """package main

import (
    "encoding/pem"
    "fmt"
    "net"
    "net/http"
    "net/http/httptest"
    "net/http/httputil"
    "net/url"
    "os"
    "time"
)

func main() {
    target, _ := url.Parse(os.Args[1])
    server := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(target))
    server.EnableHTTP2 = os.Args[3] == "h2"
    server.Config.ConnState = func(connection net.Conn, state http.ConnState) {
        if state == http.StateNew {
            fmt.Println(connection.RemoteAddr().(*net.TCPAddr).Port)
        }
    }
    server.StartTLS()
    os.WriteFile(os.Args[2], pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600)
    fmt.Println(server.URL)
    time.Sleep(time.Hour)
}
"""


class TLSProxy:
    def __init__(self, directory: str, target_url: str) -> None:
        self.process = subprocess.Popen([Path(directory, "proxy"), target_url, os.environ["SSL_CERT_FILE"], "http/1.1" if clients_support.IS_CONTROL else "h2"],
                                        stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        self.url, self.client_ports = self.process.stdout.readline().strip(), []
        threading.Thread(target=lambda: self.client_ports.extend(map(int, self.process.stdout)), daemon=True).start()

    def drop_open_connections(self) -> None:
        server_port = self.url.rsplit(":", 1)[1]
        for port in self.client_ports:
            for rule in ("add table inet faults", "add chain inet faults input { type filter hook input priority 0; }",
                         f"add rule inet faults input tcp sport {port} tcp dport {server_port} drop",
                         f"add rule inet faults input tcp sport {server_port} tcp dport {port} drop"):
                subprocess.run(["nft", rule], check=True)


def start_receiver(bodies: list[bytes]) -> str:
    class Handler(BaseHTTPRequestHandler):
        def log_message(self, *_: object) -> None:
            pass

        def do_POST(self) -> None:
            bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(204)
            self.end_headers()

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def check() -> tuple[bool, str]:
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "main.go").write_text(PROXY_SOURCE)
        subprocess.run(["go", "build", "-o", Path(directory, "proxy"), Path(directory, "main.go")], check=True)
        os.environ["SSL_CERT_FILE"] = str(Path(directory, "ca.crt"))
        server, bodies = connectors.MockServer(), []
        server_proxy, webhook_proxy = TLSProxy(directory, server.url), TLSProxy(directory, start_receiver(bodies))
        server.url = server_proxy.url
        try:
            with clients_support.start_cluster([connectors.build_depot("north")]) as cluster, \
                    connectors.run_openadr(cluster, server, "--depot", "north", poll_interval="5s") as command, \
                    connectors.run_command(cluster, "events", "--type", "rule.saved", "--webhook", webhook_proxy.url):
                server.wait_for_polls(1)
                cluster.put_rule("before-fault", {"tier": "operator", "scope": {"depot": "north"}, "max_amps": 190})
                harness.wait_until(lambda: bodies, 10, "the first post")
                time.sleep(1)
                for proxy in (server_proxy, webhook_proxy):
                    proxy.drop_open_connections()
                start_time, delays = time.monotonic(), {}
                server.events = [connectors.build_event("emergency", time.time(), "PT1H", [10])]
                cluster.put_rule("after-fault", {"tier": "operator", "scope": {"depot": "north"}, "max_amps": 190})
                while len(delays) < 2 and (elapsed_seconds := round(time.monotonic() - start_time)) < OBSERVATION_SECONDS:
                    for name, is_done in (("cap", connectors.list_openadr_rules(cluster)), ("post", any(b"after-fault" in body for body in bodies))):
                        if is_done:
                            delays.setdefault(name, f"{elapsed_seconds} s")
                    time.sleep(1)
                print(*command.lines, f"connections: {len(server_proxy.client_ports)} and {len(webhook_proxy.client_ports)}", sep="\n")
        finally:
            for proxy in (server_proxy, webhook_proxy):
                proxy.process.kill()
    return len(delays) == 2, f"expected the cap and the webhook's post within {OBSERVATION_SECONDS} s, got {delays.get('cap', 'no cap')} and {delays.get('post', 'no post')}"


clients_support.run_test(check)
